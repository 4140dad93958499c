package io.rondo.server.restore;

import java.util.List;
import java.util.UUID;

/** The body of {@code POST /admin/restore/start-import}. The node must hold all {@code ranges} in {@code epoch}. They ascend. */
public record ImportRequest(UUID importId, int epoch, List<Integer> ranges) {}
