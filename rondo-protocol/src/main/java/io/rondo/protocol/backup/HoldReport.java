package io.rondo.protocol.backup;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What an engine had witnessed when its {@link VoteHold} started.
 *
 * @param boundMicrosByRange above every timestamp that it has voted for or accepted
 * @param undecidedRanges the data ranges of each undecided transaction that has several. A sliced one may have all.
 */
public record HoldReport(Map<Integer, Long> boundMicrosByRange, Set<List<Integer>> undecidedRanges) {}
