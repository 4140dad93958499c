package io.rondo.server.backup;

import io.rondo.protocol.backup.HoldReport;
import java.util.List;

/** The answer to a {@link HoldRequest}, with one report for each event loop. */
public record HoldResponse(List<HoldReport> reports) {}
