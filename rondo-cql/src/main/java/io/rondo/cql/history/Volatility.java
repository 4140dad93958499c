package io.rondo.cql.history;

/** What differs between the copies of a write because it calls a function such as {@code uuid()}. */
public record Volatility(boolean hasGeneratedValue, boolean hasGeneratedToken) {}
