package io.rondo.server.admin;

/** The body of a request about one node, which is named by its ID or its peer address. */
public record NodeRequest(String node) {}
