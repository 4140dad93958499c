package io.rondo.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.host.Journal.Attachment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AttachmentTest {
    private static final String VALUE = "x".repeat(4 * JournalFixture.SEGMENT_BYTES);

    private JournalFixture fixture;

    @BeforeEach
    void openJournal() throws IOException {
        fixture = new JournalFixture();
    }

    @Test
    void loopsShareOneStoredAndOneDecodedCopy() throws IOException {
        appendAttachment(0, VALUE);
        assertThat(fixture.getLoop(0).getUnsyncedBytes()).isGreaterThan(VALUE.length());
        fixture.appendAndSync(0, "");
        appendAttachment(1, VALUE);
        fixture.appendAndSync(1, "");

        assertThat(fixture.getLoop(0).getUnsyncedBytes()).isZero();
        assertThat(fixture.getLoop(0).getNodeBytes() / VALUE.length()).isOne();
        fixture.reopen();
        assertThat(replayAttachments(0).getFirst())
                .isEqualTo(VALUE)
                .isSameAs(replayAttachments(1).getFirst());
    }

    @Test
    void attachmentOutlastsTheSegmentOfItsFirstRecord() throws IOException {
        appendAttachment(0, VALUE);
        fixture.appendAndSync(0, "");
        fixture.appendAndSync(1, "");
        appendAttachment(1, VALUE);
        fixture.appendAndSync(1, "");

        fixture.releaseAll(0);
        fixture.reopen();

        assertThat(replayAttachments(0)).isEmpty();
        assertThat(replayAttachments(1)).containsExactly(VALUE);
    }

    @Test
    void idsOfDifferentProcessesDoNotCollide() throws IOException {
        for (String value : List.of("first", "second")) {
            appendAttachment(0, value);
            fixture.appendAndSync(0, "");
            fixture.reopen();
        }

        assertThat(replayAttachments(0)).containsExactly("first", "second");
    }

    private void appendAttachment(int loopIndex, String value) {
        Attachment attachment = new Attachment(value, value.length(), new ByteWriter().writeString(value)::copyTo);
        fixture.getLoop(loopIndex).append(attachment, id -> buffer -> buffer.writeLong(id));
    }

    private List<Object> replayAttachments(int loopIndex) {
        List<Object> values = new ArrayList<>();
        LoopJournal loop = fixture.getLoop(loopIndex);
        loop.replay((position, record) -> {
            if (record.isReadable()) {
                values.add(loop.readAttachment(position, record.readLong(), ByteReader::readString));
            }
        });
        return values;
    }
}
