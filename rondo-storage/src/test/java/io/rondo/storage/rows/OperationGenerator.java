package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Random writes and spans over few keys, so that they overlap, adjoin and are prefixes of each other. */
final class OperationGenerator {
    private static final byte[] KEY_BYTES = {0, 1, Keys.DERIVED_KIND, (byte) 0x80, (byte) 0xFE};

    private final SplittableRandom random;
    private final long[] tokens;
    private final int maxSuffixLength;
    private final int maxValueLength;

    OperationGenerator(SplittableRandom random, long firstToken, long lastToken) {
        this.random = random;
        long middleToken = firstToken + ((lastToken - firstToken) >>> 1) + 1;
        tokens = LongStream.concat(
                        LongStream.of(middleToken, middleToken - 1, middleToken + 1, lastToken, firstToken),
                        random.longs(firstToken, lastToken))
                .limit(selectOne(List.of(1, 2, 6, 40, 400)))
                .toArray();
        maxSuffixLength = selectOne(List.of(1, 2, 3, 6));
        maxValueLength = selectOne(List.of(1, 4, 300, 6000));
    }

    private <T> T selectOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private long createToken() {
        return tokens[random.nextInt(tokens.length)];
    }

    private byte[] createKey(long token) {
        byte[] key = Keys.allocate(token, random.nextInt(500) == 0 ? 3000 : random.nextInt(maxSuffixLength + 1));
        for (int i = Keys.TOKEN_LENGTH; i < key.length; i++) {
            key[i] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return key;
    }

    private byte[] createValue() {
        byte[] value = new byte[random.nextInt(300) == 0 ? 100_000 : random.nextInt(maxValueLength + 1)];
        random.nextBytes(value);
        return value;
    }

    /** Two ascending keys, which may be equal. */
    private List<byte[]> createBounds() {
        long token = createToken();
        byte[] key = createKey(token);
        Stream<byte[]> bounds = switch (random.nextInt(12)) {
            case 0 -> Stream.of(key, createKey(createToken()));
            case 1 -> Stream.of(Keys.getTokenStart(token), Keys.getTokenEnd(createToken()));
            case 2 -> Stream.of(Keys.getTokenStart(token), Keys.getTokenEnd(token));
            case 3 -> Stream.of(key, Keys.getTokenEnd(token));
            case 4 -> Stream.of(key, Keys.getSuccessor(key));
            default -> Stream.of(key, createKey(token));
        };
        return bounds.sorted(Keys.ORDER).toList();
    }

    List<Write> createWrites() {
        if (random.nextInt(200) == 0) {
            long token = createToken();
            return Stream.<Write>generate(() -> new Write.Put(createKey(token), createValue()))
                    .limit(1000)
                    .toList();
        }
        return Stream.generate(this::createWrite).limit(random.nextInt(4)).toList();
    }

    private Write createWrite() {
        int kind = random.nextInt(20);
        List<byte[]> bounds = createBounds();
        if (kind == 0 && !Arrays.equals(bounds.getFirst(), bounds.getLast())) {
            return new Write.DeleteInterval(bounds.getFirst(), bounds.getLast());
        }
        byte[] key = createKey(createToken());
        return kind < 6 ? new Write.Delete(key) : new Write.Put(key, createValue());
    }

    List<Span> createSpans() {
        return Stream.generate(this::createSpan)
                .limit(random.nextInt(4) == 0 ? random.nextInt(4) : 1)
                .toList();
    }

    private Span createSpan() {
        int rowLimit = selectOne(List.of(1, 2, 5, Span.UNLIMITED, Span.UNLIMITED));
        int byteLimit = random.nextInt(4) == 0 ? 1 + random.nextInt(4 * maxValueLength + 40) : Span.UNLIMITED;
        if (random.nextInt(3) == 0) {
            return new Span(createKey(createToken()), null, random.nextBoolean(), rowLimit, byteLimit);
        }
        List<byte[]> bounds = random.nextInt(50) == 0 ? createBounds().reversed() : createBounds();
        return new Span(bounds.getFirst(), bounds.getLast(), random.nextBoolean(), rowLimit, byteLimit);
    }
}
