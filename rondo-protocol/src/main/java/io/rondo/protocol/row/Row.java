package io.rondo.protocol.row;

/** A key and its value. Nobody modifies either array. */
public record Row(byte[] key, byte[] value) {}
