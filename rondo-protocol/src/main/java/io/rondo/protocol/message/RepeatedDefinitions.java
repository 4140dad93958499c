package io.rondo.protocol.message;

import io.rondo.protocol.txn.Definition;
import org.jspecify.annotations.Nullable;

/** Accesses the definition in the messages that repeat that of {@link PreAccept}. */
public final class RepeatedDefinitions {
    private RepeatedDefinitions() {}

    public static @Nullable Definition findDefinition(Message message) {
        if (message instanceof Commit commit) {
            return commit.definition();
        } else if (message instanceof Accept accept) {
            return accept.definition();
        } else if (message instanceof Recover recover) {
            return recover.definition();
        }
        return message instanceof Promise promise ? promise.definition() : null;
    }

    /** {@code message} must be one for which {@link #findDefinition} has a result. */
    public static Message replaceDefinition(Message message, Definition definition) {
        return switch (message) {
            case Commit commit -> new Commit(definition, commit.micros(), commit.dependencies());
            case Accept accept -> new Accept(accept.id(), accept.tokens(), accept.value(), definition);
            case Recover recover -> recover.withDefinition(definition);
            case Promise promise ->
                new Promise(promise.id(), promise.ballot(), promise.accepted(), definition, promise.tokens());
            default -> throw new IllegalArgumentException(message.getClass() + " repeats no definition");
        };
    }
}
