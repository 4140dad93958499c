package io.rondo.workload.report;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.EncodableHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import org.HdrHistogram.HistogramLogWriter;

/**
 * One generator's latencies for each second of wall-clock time, in HdrHistogram's log format. Percentiles cannot be
 * averaged, so the logs of several generators are merged.
 */
public final class HistogramLog implements AutoCloseable {
    /** An error of 1% keeps a line under 1 KB. */
    public static final int SIGNIFICANT_DIGITS = 2;

    private static final String ALL_TAG = "all";
    private static final String CONDITIONAL_TAG = "conditional";
    private static final String FAILED_TAG = "failed";
    private static final double MICROS_PER_MILLI = 1000;

    private final Path file;
    private final PrintStream output;
    private final HistogramLogWriter writer;
    private long epochSecond;

    public HistogramLog(Path file) throws IOException {
        this.file = file;
        output = new PrintStream(Files.newOutputStream(file), false, StandardCharsets.US_ASCII);
        writer = new HistogramLogWriter(output);
        writer.outputLogFormatVersion();
        writer.outputBaseTime(0);
        writer.outputLegend();
    }

    /**
     * Appends the second that ended at {@code end}. The first is filed under the epoch second of its midpoint, and the
     * others follow it, so that a late call neither skips nor repeats a second.
     */
    public void writeSecond(Instant end, LatencyHistograms histograms) {
        epochSecond = epochSecond == 0 ? end.minusMillis(500).getEpochSecond() : epochSecond + 1;
        LatencyHistograms rounded = LatencyHistograms.createEmpty(SIGNIFICANT_DIGITS);
        rounded.add(histograms);
        writeHistogram(ALL_TAG, rounded.all());
        writeHistogram(CONDITIONAL_TAG, rounded.conditional());
        writeHistogram(FAILED_TAG, rounded.failed());
    }

    /** Returns the sum of {@code files} for each epoch second that any of them has. */
    public static NavigableMap<Long, LatencyHistograms> mergeFiles(List<Path> files) throws IOException {
        NavigableMap<Long, LatencyHistograms> seconds = new TreeMap<>();
        for (Path file : files) {
            try (HistogramLogReader reader = new HistogramLogReader(Files.newInputStream(file))) {
                addIntervals(reader, seconds);
            } catch (RuntimeException e) {
                throw new IOException(file + " is not a complete histogram log of 'rondo bench': " + e.getMessage(), e);
            }
        }
        return seconds;
    }

    private static void addIntervals(HistogramLogReader reader, NavigableMap<Long, LatencyHistograms> seconds) {
        EncodableHistogram interval = reader.nextIntervalHistogram();
        if (interval == null) {
            throw new IllegalArgumentException("it has no interval");
        }
        for (; interval != null; interval = reader.nextIntervalHistogram()) {
            LatencyHistograms sum = seconds.computeIfAbsent(
                    interval.getStartTimeStamp() / 1000, _ -> LatencyHistograms.createEmpty(SIGNIFICANT_DIGITS));
            Histogram target = switch (interval.getTag()) {
                case ALL_TAG -> sum.all();
                case CONDITIONAL_TAG -> sum.conditional();
                case FAILED_TAG -> sum.failed();
                case null, default -> throw new IllegalArgumentException("unknown tag " + interval.getTag());
            };
            target.add((Histogram) interval);
        }
    }

    private void writeHistogram(String tag, Histogram histogram) {
        histogram.setTag(tag);
        writer.outputIntervalHistogram((double) epochSecond, epochSecond + 1.0, histogram, MICROS_PER_MILLI);
    }

    @Override
    public void close() throws IOException {
        output.close();
        if (output.checkError()) {
            throw new IOException("Cannot write the histogram log " + file);
        }
    }
}
