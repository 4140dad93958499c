package io.rondo.protocol.txn;

import java.util.Arrays;
import java.util.List;

/**
 * What a transaction does.
 *
 * @param tokens in ascending order
 * @param isMember for each token, whether the coordinator voted on it before sending {@code PreAccept}
 * @param commands encoded, in execution order
 * @param hasMixedReplicaSets whether the commands need different replica sets. The coordinator then reveals no result before the
 *     outcome is stored, and the loss of a range drops only the commands that need it.
 * @param anchorIndex the index of the anchor token, or {@link #NO_ANCHOR}. A transaction with an anchor commits only when a majority of
 *     that token accepts its outcome, so that majority can decide it without any other range. See journal/anchors.md.
 */
public record Definition(
        TxnId id,
        long[] tokens,
        boolean[] isMember,
        List<byte[]> commands,
        boolean hasMixedReplicaSets,
        int anchorIndex) {
    public static final int NO_ANCHOR = -1;

    public Definition(TxnId id, long[] tokens, boolean[] isMember, List<byte[]> commands) {
        this(id, tokens, isMember, commands, false, NO_ANCHOR);
    }

    /** The definition of a {@linkplain TxnId#isSliced sliced} transaction. It has no commands, since only its coordinator executes it. */
    public static Definition createSliced(TxnId id, long[] tokens, boolean[] isMember, int anchorIndex) {
        return new Definition(id, tokens, isMember, List.of(), false, anchorIndex);
    }

    /** The slice of this sliced definition that has the anchor and the tokens at the ascending {@code indexes}. */
    public Definition select(int[] indexes) {
        int[] selected = addAnchorIndex(indexes);
        long[] selectedTokens = new long[selected.length];
        boolean[] isSelectedMember = new boolean[selected.length];
        for (int index = 0; index < selected.length; index++) {
            selectedTokens[index] = tokens[selected[index]];
            isSelectedMember[index] = isMember[selected[index]];
        }
        return createSliced(id, selectedTokens, isSelectedMember, Arrays.binarySearch(selected, anchorIndex));
    }

    /** The slice that has {@code token} and the anchor. */
    public Definition selectToken(long token) {
        return select(new int[] {indexOf(token)});
    }

    /** The union of the ascending {@code indexes} and {@link #anchorIndex}. */
    public int[] addAnchorIndex(int[] indexes) {
        int position = -Arrays.binarySearch(indexes, anchorIndex) - 1;
        if (position < 0) {
            return indexes;
        }
        int[] extended = Arrays.copyOf(indexes, indexes.length + 1);
        System.arraycopy(indexes, position, extended, position + 1, indexes.length - position);
        extended[position] = anchorIndex;
        return extended;
    }

    public boolean hasAnchor() {
        return anchorIndex != NO_ANCHOR;
    }

    public long getAnchorToken() {
        return tokens[anchorIndex];
    }

    public Definition withoutAnchor() {
        return hasAnchor() ? new Definition(id, tokens, isMember, commands, hasMixedReplicaSets, NO_ANCHOR) : this;
    }

    /** Whether the sender has omitted the commands, because the receiver probably has them. Only messages hold such a definition. */
    public boolean isReference() {
        return commands.isEmpty() && !id.isSliced();
    }

    public Definition withCommands(List<byte[]> newCommands) {
        return new Definition(id, tokens, isMember, newCommands, hasMixedReplicaSets, anchorIndex);
    }

    public long countBytes() {
        long byteCount = (long) Long.BYTES * tokens.length;
        for (int index = 0; index < commands.size(); index++) {
            byteCount += commands.get(index).length;
        }
        return byteCount;
    }

    /** The index of {@code token}, or a negative value. */
    public int indexOf(long token) {
        return Arrays.binarySearch(tokens, token);
    }
}
