package io.rondo.protocol.execution;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.ExpiryRules;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.row.Span;
import java.util.function.BiConsumer;

/** Deletes a long run of garbage that a transaction has had to skip, so that later ones need not. One deletion is in flight at most. */
public final class GarbageRemoval implements Callback<byte[]> {
    private final ExpiryRules rules;
    private final BiConsumer<Command, Callback<byte[]>> submitter;
    private boolean isPending;

    public GarbageRemoval(ExpiryRules rules, BiConsumer<Command, Callback<byte[]>> submitter) {
        this.rules = rules;
        this.submitter = submitter;
    }

    /** See {@link ExpiryRules#createRemoval}. */
    void requestRemoval(Span span) {
        if (!isPending) {
            isPending = true;
            submitter.accept(rules.createRemoval(span), this);
        }
    }

    @Override
    public void onSuccess(byte[] result) {
        isPending = false;
    }

    @Override
    public void onFailure(Failure failure) {
        isPending = false;
    }
}
