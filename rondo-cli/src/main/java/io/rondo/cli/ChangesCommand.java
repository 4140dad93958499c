package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rondo.cli.admin.KeyFileOption;
import io.rondo.cli.backup.TableSelection;
import io.rondo.feed.ChangeFeed;
import io.rondo.feed.Cursor;
import io.rondo.feed.FeedGapException;
import io.rondo.feed.FeedOptions;
import io.rondo.feed.JsonLines;
import io.rondo.feed.Transaction;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "changes",
        description = "Print the changes of tables with cdc = true from an archive, as one JSON object on each line.")
final class ChangesCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
    private static final Pattern SHARD_PATTERN = Pattern.compile("(\\d{1,9})/(\\d{1,9})");
    private static final int MAX_CURSOR_BYTES = 1024;

    @Option(
            names = "--location",
            required = true,
            paramLabel = "LOCATION",
            description = "The archive: file:///path or s3://bucket/prefix.")
    private String location = "";

    @Option(
            names = "--table",
            required = true,
            split = ",",
            paramLabel = "KEYSPACE.TABLE",
            description = "The tables, named as in CQL.")
    private List<String> tables = new ArrayList<>();

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description =
                    "Continue after the cursor in this file if it exists, and store the cursor there after each batch.")
    private @Nullable Path cursorFile;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Start at this ISO 8601 instant, unless the stored cursor is later. It skips a gap.")
    private @Nullable Instant fromTime;

    @Option(
            names = "--follow",
            description =
                    "Wait for further changes, also through errors of the store, instead of ending at the last archived one.")
    private boolean isFollowing;

    @Option(
            names = "--shard",
            paramLabel = "NUMBER/COUNT",
            description = "Read one share of the partitions, such as 2/4.")
    private String shard = "1/1";

    @Mixin
    private KeyFileOption keyFile;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter writer = spec.commandLine().getOut();
        PrintWriter errors = spec.commandLine().getErr();
        try (ChangeFeed feed = ChangeFeed.open(createOptions(), readCursor(), fromTime)) {
            if (isFollowing) {
                feed.listTablesWithoutFeed()
                        .forEach(table -> errors.println("rondo: " + describeMissingFeed(table) + " yet"));
            }
            storeCursor(feed.getCursor());
            while (true) {
                Cursor previous = feed.getCursor();
                List<Transaction> batch = readBatch(feed);
                JsonLines.writeBatch(batch, writer);
                if (writer.checkError()) {
                    throw new IOException("cannot write to standard output; the cursor precedes the last batch");
                }
                if (!feed.getCursor().equals(previous)) {
                    storeCursor(feed.getCursor());
                }
                if (batch.isEmpty()) {
                    if (!isFollowing) {
                        // A gap in the metadata also hides tables, and is reported first.
                        if (!feed.listTablesWithoutFeed().isEmpty()) {
                            throw new IOException(describeMissingFeed(
                                    feed.listTablesWithoutFeed().getFirst()));
                        }
                        return 0;
                    }
                    Thread.sleep(POLL_INTERVAL);
                }
            }
        } catch (FeedGapException e) {
            throw new IOException(describeFailure(e), e);
        }
    }

    private List<Transaction> readBatch(ChangeFeed feed) throws IOException, InterruptedException {
        while (true) {
            try {
                return feed.readBatch();
            } catch (IOException e) {
                if (!isFollowing) {
                    throw e;
                }
                spec.commandLine().getErr().println("rondo: " + describeFailure(e) + " (retrying)");
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    private static String describeMissingFeed(String table) {
        return "the archive has no table " + table + " with cdc = true";
    }

    private static String describeFailure(IOException failure) {
        return failure.getMessage()
                + (failure instanceof FeedGapException gap
                        ? gap.getResumptionTime()
                                .map(time -> "; pass --from " + time + " to continue without them")
                                .orElse("")
                        : "");
    }

    private FeedOptions createOptions() {
        Matcher fields = SHARD_PATTERN.matcher(shard);
        try {
            if (!fields.matches()) {
                throw new IllegalArgumentException("--shard must be NUMBER/COUNT, but is '%s'".formatted(shard));
            }
            return new FeedOptions(
                            location,
                            tables.stream()
                                    .map(table -> TableSelection.Name.parse(table.strip())
                                            .toString())
                                    .collect(Collectors.toSet()))
                    .withKeyFile(keyFile.getPath())
                    .withShard(Integer.parseInt(fields.group(1)), Integer.parseInt(fields.group(2)));
        } catch (IllegalArgumentException e) {
            throw new CommandException(String.valueOf(e.getMessage()));
        }
    }

    private @Nullable Cursor readCursor() throws IOException {
        if (cursorFile == null || !DurableFiles.exists(cursorFile)) {
            return null;
        }
        try (InputStream input = Files.newInputStream(cursorFile)) {
            String text = new String(input.readNBytes(MAX_CURSOR_BYTES), UTF_8);
            return text.isEmpty() ? null : Cursor.parse(text);
        } catch (IllegalArgumentException e) {
            throw new IOException(cursorFile + ": " + e.getMessage(), e);
        }
    }

    private void storeCursor(Cursor cursor) throws IOException {
        if (cursorFile != null) {
            DurableFiles.write(cursorFile.toAbsolutePath(), (cursor + "\n").getBytes(UTF_8));
        }
    }
}
