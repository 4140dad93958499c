package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogFormatTest {
    @Test
    void textOfAClientCannotStartALineOrActOnATerminal() {
        Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        var appender = (OutputStreamAppender<ILoggingEvent>) root.getAppender("stderr");
        String text = "a\n2030 ERROR\r\u001b[8m\u009b";
        ILoggingEvent event = new LoggingEvent("", root, Level.WARN, text, new IllegalStateException(text), null);

        String output = new String(appender.getEncoder().encode(event), UTF_8);

        List<String> lines = output.lines().toList();
        assertThat(lines.subList(1, 4))
                .containsExactly(
                        "    2030 ERROR??[8m?", "    java.lang.IllegalStateException: a", "    2030 ERROR??[8m?");
        assertThat(lines.subList(4, lines.size())).isNotEmpty().allMatch(line -> line.startsWith("\tat "));
        assertThat(output).endsWith("\n");
    }
}
