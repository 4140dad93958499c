package io.rondo.protocol.recovery;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.Settings;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.DefinitionCopy;
import io.rondo.protocol.message.DefinitionQuery;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.RepeatedDefinitions;
import io.rondo.protocol.replica.DecisionSource;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.FlowControl;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.runtime.TransferThrottle;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Restores the commands that {@link Outbox} omits when it repeats a large definition. An engine that lacks them fetches them from
 * one sender, however many ballots there are. A message that waits for them is like a delayed one. See journal/definition-references.md.
 */
public final class DefinitionExchange {
    private record MessageKey(Address sender, Class<?> type) {}

    private static final class Transfer {
        /** The last message of each sender and type. */
        final Map<MessageKey, Message> messages = new LinkedHashMap<>();

        final long startMicros;
        Address source;
        long sourceSinceMicros;
        long queryMicros = Long.MIN_VALUE;
        Scheduler.Timer expiry = Scheduler.Timer.NONE;

        Transfer(Address source, long nowMicros) {
            this.source = source;
            this.startMicros = nowMicros;
            this.sourceSinceMicros = nowMicros;
        }
    }

    private final Settings settings;
    private final Scheduler scheduler;
    private final FlowControl flowControl;
    private final TransferThrottle throttle;
    private final Outbox outbox;
    private final ReplicaState state;
    private final DecisionSource decisions;
    private final Resolver resolver;
    private final Function<TxnId, @Nullable Definition> proposedDefinitions;
    private final BiConsumer<Address, Message> inbox;
    private final Map<TxnId, Transfer> transfers = new HashMap<>();

    /** {@code inbox} receives the restored messages. */
    public DefinitionExchange(
            Settings settings,
            Scheduler scheduler,
            FlowControl flowControl,
            TransferThrottle throttle,
            Outbox outbox,
            ReplicaState state,
            DecisionSource decisions,
            Resolver resolver,
            Function<TxnId, @Nullable Definition> proposedDefinitions,
            BiConsumer<Address, Message> inbox) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.flowControl = flowControl;
        this.throttle = throttle;
        this.outbox = outbox;
        this.state = state;
        this.decisions = decisions;
        this.resolver = resolver;
        this.proposedDefinitions = proposedDefinitions;
        this.inbox = inbox;
    }

    /** Handles {@code message}, whose definition is {@code reference}. A promise and an invalidation need no commands. */
    public void onReference(Address sender, Message message, Definition reference) {
        Definition known = findDefinition(reference.id(), reference.tokens()[0]);
        if (known != null) {
            inbox.accept(
                    sender, RepeatedDefinitions.replaceDefinition(message, reference.withCommands(known.commands())));
        } else if (message instanceof Recover recover) {
            inbox.accept(sender, recover.withDefinition(null));
        } else if (message instanceof Accept accept && accept.value().isInvalidation()) {
            inbox.accept(sender, new Accept(accept.id(), accept.tokens(), accept.value(), null));
        } else if (!(message instanceof Accept accept && decisions.sendDecision(sender, accept.id(), accept.tokens()))
                && !(message instanceof Commit && hasOutcome(reference))) {
            awaitCommands(sender, message, reference);
        }
    }

    public void onQuery(Address sender, DefinitionQuery query) {
        Definition definition = findDefinition(query.id(), query.token());
        if (definition != null && throttle.tryStartCopy(sender, definition)) {
            outbox.send(sender, new DefinitionCopy(definition));
        }
    }

    public void onCopy(DefinitionCopy copy) {
        Definition definition = copy.definition();
        Transfer transfer = transfers.remove(definition.id());
        if (transfer == null) {
            return;
        }
        transfer.expiry.cancel();
        transfer.messages.forEach((key, message) -> {
            Definition reference = requireNonNull(RepeatedDefinitions.findDefinition(message));
            inbox.accept(
                    key.sender(),
                    RepeatedDefinitions.replaceDefinition(message, reference.withCommands(definition.commands())));
            scheduler.finishStep();
        });
        // A later ballot has preempted the messages, and would cause another transfer.
        TxnState txn = state.findTxn(definition.id(), definition.tokens()[0]);
        if (txn != null && txn.getDefinition() == null && !txn.isDecided()) {
            state.saveVotes(txn, definition);
        }
    }

    private @Nullable Definition findDefinition(TxnId id, long token) {
        TxnState txn = state.findTxn(id, token);
        Definition definition = txn == null ? null : txn.getDefinition();
        definition = definition != null ? definition : proposedDefinitions.apply(id);
        return definition != null ? definition : resolver.findDefinition(id, token);
    }

    private boolean hasOutcome(Definition reference) {
        TxnState txn = state.findTxn(reference.id(), reference.tokens()[0]);
        return txn != null
                ? txn.hasOutcome()
                : LongStream.of(reference.tokens()).anyMatch(token -> state.hasApplied(reference.id(), token));
    }

    /** A source that is sending the commands is as silent as a dead one. So each source gets as much time as all before it. */
    private void awaitCommands(Address sender, Message message, Definition reference) {
        long nowMicros = scheduler.getNowMicros();
        Transfer transfer = transfers.computeIfAbsent(reference.id(), _ -> new Transfer(sender, nowMicros));
        transfer.messages.put(new MessageKey(sender, message.getClass()), message);
        long timeoutMicros =
                Math.max(settings.getMaxTimeoutMicros(), transfer.sourceSinceMicros - transfer.startMicros);
        if (!sender.equals(transfer.source) && nowMicros - transfer.sourceSinceMicros >= timeoutMicros) {
            transfer.source = sender;
            transfer.sourceSinceMicros = nowMicros;
            transfer.queryMicros = Long.MIN_VALUE;
        }
        if (flowControl.hasProcessed(transfer.source.nodeId(), transfer.queryMicros)) {
            transfer.queryMicros = nowMicros;
            outbox.send(
                    transfer.source,
                    new DefinitionQuery(reference.id(), reference.tokens()[0]));
        }
        flowControl.requestAcknowledgement(transfer.source.nodeId(), transfer.queryMicros);
        transfer.expiry.cancel();
        scheduleExpiry(reference.id(), transfer);
    }

    /** The source's messages queue behind the commands, so the transfer lasts at least until the source has answered a later ping. */
    private void scheduleExpiry(TxnId id, Transfer transfer) {
        transfer.expiry = scheduler.schedule(settings.getProposalLifetimeMicros(), () -> {
            if (flowControl.isAwaitingAcknowledgement(transfer.source.nodeId(), transfer.queryMicros)) {
                scheduleExpiry(id, transfer);
            } else {
                transfers.remove(id);
            }
        });
    }
}
