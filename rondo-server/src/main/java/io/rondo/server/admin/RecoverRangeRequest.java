package io.rondo.server.admin;

import java.util.List;

/** The body of {@code POST /admin/recover-range}. Each lost node is named by its ID or its peer address. */
public record RecoverRangeRequest(List<String> lostNodes, boolean isLossAccepted) {}
