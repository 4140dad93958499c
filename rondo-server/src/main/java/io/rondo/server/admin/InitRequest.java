package io.rondo.server.admin;

import java.util.List;

/** The body of {@code POST /admin/init}. Each host is a peer address, with an optional port. */
public record InitRequest(List<String> hosts, int replicationFactor, int rangeCount) {}
