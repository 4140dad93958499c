package io.rondo.cli;

import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.ssl.ProgrammaticSslEngineFactory;
import com.datastax.oss.driver.api.core.ssl.SslEngineFactory;
import io.rondo.server.security.TlsContexts;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The TLS and login options of commands that connect to the CQL port. */
public final class LoginOptions {
    private static final String PASSWORD_VARIABLE = "RONDO_PASSWORD";

    @Option(
            names = {"-u", "--user"},
            paramLabel = "ROLE",
            description = "Log in, with the password from " + PASSWORD_VARIABLE + " or a prompt.")
    private @Nullable String user;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            description = "Use TLS, and trust the certificate authority in this PEM file.")
    private @Nullable Path authorityFile;

    public @Nullable String getUser() {
        return user;
    }

    public ConnectionAdvice createAdvice() {
        return new ConnectionAdvice(user == null ? "--user" : null, "--tls-ca");
    }

    /** Reads the password and the certificate once, and returns a function that adds them to a session builder. */
    public UnaryOperator<CqlSessionBuilder> createConfigurer() throws IOException {
        SslEngineFactory tls = authorityFile == null ? null : createSslEngineFactory(authorityFile);
        String role = user;
        if (role == null) {
            return builder -> builder.withSslEngineFactory(tls);
        }
        String password = readPassword();
        return builder -> builder.withSslEngineFactory(tls).withAuthCredentials(role, password);
    }

    /** Returns the interactive console, or null if input or output is redirected. */
    @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again without a terminal.
    public static @Nullable Console findTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal() ? console : null;
    }

    private static SslEngineFactory createSslEngineFactory(Path authorityFile) throws IOException {
        // The context verifies the host name itself.
        return new ProgrammaticSslEngineFactory(TlsContexts.loadAnonymousContext(authorityFile), null, false, false);
    }

    private static String readPassword() {
        String password = System.getenv(PASSWORD_VARIABLE);
        Console console = findTerminal();
        if (password == null && console != null) {
            char[] typed = console.readPassword("Password: ");
            password = typed == null ? null : new String(typed);
        }
        if (password == null || password.isEmpty()) {
            throw new CommandException("--user needs a password; set " + PASSWORD_VARIABLE);
        }
        return password;
    }
}
