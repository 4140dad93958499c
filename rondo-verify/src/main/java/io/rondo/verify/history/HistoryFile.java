package io.rondo.verify.history;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Stores a history as lines of JSON: the format version, the history without its requests, then each request. */
public final class HistoryFile {
    private static final String HEADER = "{\"format\":\"rondo-history\",\"version\":1}";
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .build();

    private HistoryFile() {}

    public static void write(History history, Path file) throws IOException {
        try (SequenceWriter lines =
                MAPPER.writer().withRootValueSeparator("\n").writeValues(Files.newBufferedWriter(file))) {
            lines.write(MAPPER.readTree(HEADER));
            lines.write(history.withRequests(List.of()));
            lines.writeAll(history.requests());
        }
    }

    public static History read(Path file) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            if (!HEADER.equals(reader.readLine())) {
                throw new IOException(file + " does not start with the line " + HEADER);
            }
            History history = MAPPER.readValue(String.valueOf(reader.readLine()), History.class);
            MappingIterator<Request> requests = MAPPER.readerFor(Request.class).readValues(reader);
            return history.withRequests(requests.readAll());
        }
    }
}
