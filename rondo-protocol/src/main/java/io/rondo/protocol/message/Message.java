package io.rondo.protocol.message;

/** An immutable message between two engines. */
public interface Message {}
