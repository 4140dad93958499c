package io.rondo.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.row.Keys;
import org.junit.jupiter.api.Test;

class SegmentTableTest {
    private static final int GROUP_COUNT = 16;

    @Test
    void shortListsOfManyGroupsAreBounded() {
        SegmentTable table = new SegmentTable(new byte[1]);
        for (int group = 1; group <= GROUP_COUNT; group++) {
            for (int number = 0; number < IndexSegment.COUNT; number++) {
                for (int offset = 0; offset < 60; offset++) {
                    table.addRow(Keys.getGroupStart(IndexSegment.getFirstToken(number) + offset, group), 1);
                }
            }
        }
        table.addRow(Keys.getGroupStart(7, GROUP_COUNT + 1), 1);

        assertThat(table.getTokenCount() * Long.BYTES).isBetween(4 << 20, 9 << 20);
        assertThat(table.findTokens(IndexSegment.getNumber(7), GROUP_COUNT + 1)).containsExactly(7);
    }
}
