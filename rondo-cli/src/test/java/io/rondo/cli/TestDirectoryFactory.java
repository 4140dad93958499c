package io.rondo.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;

/** Names each {@code TempDir} after its test. That of a failed integration test is kept, with the logs of its nodes. */
public final class TestDirectoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
        Path parent = Files.createDirectories(Path.of("target", "failed-tests").toAbsolutePath());
        String methodName =
                context.getTestMethod().map(method -> "." + method.getName()).orElse("");
        return Files.createTempDirectory(parent, context.getRequiredTestClass().getSimpleName() + methodName + "-");
    }
}
