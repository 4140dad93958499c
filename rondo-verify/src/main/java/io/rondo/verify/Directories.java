package io.rondo.verify;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Recursive file operations. */
public final class Directories {
    private Directories() {}

    public static void copyTree(Path source, Path target) throws IOException {
        for (Path path : listTree(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    public static void deleteTree(Path root) throws IOException {
        for (Path path : listTree(root).reversed()) {
            Files.delete(path);
        }
    }

    /** Lists parents before their children. */
    public static List<Path> listTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.sorted().toList();
        }
    }
}
