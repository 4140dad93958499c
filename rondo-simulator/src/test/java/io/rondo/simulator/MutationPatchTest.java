package io.rondo.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the planted bugs in {@code mutations/} applicable. The script there shows that each is detected. */
class MutationPatchTest {
    private static final Path ROOT = Path.of("..");

    static List<Path> listPatches() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("mutations"))) {
            return files.filter(file -> file.toString().endsWith(".patch"))
                    .sorted()
                    .toList();
        }
    }

    /** The patches have no context, so they apply wherever the lines that they remove have moved. */
    @ParameterizedTest
    @MethodSource("listPatches")
    void removedLinesOccurExactlyOnce(Path patch) throws IOException {
        List<String> fileSections = List.of(Files.readString(patch).split("(?m)^--- a/", -1));
        assertThat(fileSections).hasSizeGreaterThan(1);
        for (String section : fileSections.subList(1, fileSections.size())) {
            List<String> parts = List.of(section.split("(?m)^@@.*\n", -1));
            String source = Files.readString(
                    ROOT.resolve(parts.getFirst().lines().findFirst().orElseThrow()));
            for (String hunk : parts.subList(1, parts.size())) {
                String removed = hunk.lines()
                        .filter(line -> line.startsWith("-"))
                        .map(line -> line.substring(1))
                        .collect(Collectors.joining("\n", "\n", "\n"));
                assertThat(source.split(Pattern.quote(removed), -1).length - 1)
                        .as("occurrences of the lines that %s removes:%s", patch, removed)
                        .isEqualTo(1);
            }
        }
    }
}
