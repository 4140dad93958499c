package io.rondo.simulator.cluster;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Message;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.claim.ClaimCheckers;
import io.rondo.simulator.core.Environment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The machines and the network of a run. */
public final class Cluster {
    private final Environment environment;
    private final ControlPlane controlPlane;
    private final ProtocolChecker checker;
    private final ClaimCheckers claims;
    private final SimulatedNetwork network;
    private final List<Machine> machines = new ArrayList<>();
    private final Map<Integer, Machine> machinesByNodeId = new HashMap<>();
    private final Map<String, Long> eventCounts = new TreeMap<>();
    private final Map<Event, Set<Integer>> nodeIdsByEvent = new EnumMap<>(Event.class);
    private final CpuMeter cpuMeter = new CpuMeter();
    private final CRC32C messageDigest = new CRC32C();
    private BiConsumer<Machine, Object> stepListener = (_, _) -> {};
    private ObjIntConsumer<Message> messageListener = (_, _) -> {};
    private boolean hasAlteredRows;
    private long messageCount;
    private long lastActivityMicros;

    public Cluster(Environment environment, ControlPlane controlPlane, ProtocolChecker checker) {
        this.environment = environment;
        this.controlPlane = controlPlane;
        this.checker = checker;
        this.claims = new ClaimCheckers(environment.parameters().ranges(), checker, environment.trace());
        this.network = new SimulatedNetwork(environment);
    }

    public Environment getEnvironment() {
        return environment;
    }

    public ControlPlane getControlPlane() {
        return controlPlane;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public List<Machine> getMachines() {
        return Collections.unmodifiableList(machines);
    }

    /** The processes whose engines have started. */
    public List<NodeProcess> getServingProcesses() {
        return machines.stream()
                .flatMap(machine -> Stream.ofNullable(machine.getProcess()))
                .filter(NodeProcess::isServing)
                .toList();
    }

    public boolean hasAlteredRows() {
        return hasAlteredRows;
    }

    /** Lets a scrub find differences. The final checks still require equal replicas. */
    public void markRowsAltered() {
        hasAlteredRows = true;
    }

    /** Whether a node that will run again has rows that await their repair. */
    public boolean hasDamagedRows() {
        return machines.stream()
                .filter(Machine::isEnabled)
                .flatMap(machine -> machine.getDataDirectory().getDamage())
                .anyMatch(damage -> !damage.isEmpty());
    }

    /** The machine that last ran {@code nodeId}, or null if none has. */
    public @Nullable Machine findMachine(int nodeId) {
        return machinesByNodeId.get(nodeId);
    }

    /** Adds a machine with an empty disk and no process. */
    public Machine addMachine() {
        return addMachine(environment.random().nextInt(environment.parameters().maxLoopCount()) + 1);
    }

    public Machine addMachine(int loopCount) {
        Machine machine = new Machine(this, machines.size() + 1, loopCount);
        machines.add(machine);
        return machine;
    }

    /** The number of messages that engines have sent. */
    public long getMessageCount() {
        return messageCount;
    }

    /** The time since an engine last sent a message that is not periodic. */
    public long getIdleMicros() {
        return environment.getNowMicros() - lastActivityMicros;
    }

    /** A checksum of all messages that engines have sent, in order. */
    public long getMessageDigest() {
        return messageDigest.getValue();
    }

    public Map<String, Long> getEventCounts() {
        return Collections.unmodifiableMap(eventCounts);
    }

    public Set<Integer> getNodeIdsWithEvent(Event event) {
        return nodeIdsByEvent.computeIfAbsent(event, _ -> new TreeSet<>());
    }

    public void countEvent(Enum<?> event, int count) {
        eventCounts.merge(event.name(), (long) count, Long::sum);
    }

    /** Sets the receiver of each step that a machine takes: an event, a {@link Step}, a phase or a message's class. */
    public void setStepListener(BiConsumer<Machine, Object> stepListener) {
        this.stepListener = stepListener;
    }

    public void reportStep(Machine machine, Object step) {
        stepListener.accept(machine, step);
    }

    public ProtocolChecker getChecker() {
        return checker;
    }

    public CpuMeter getCpuMeter() {
        return cpuMeter;
    }

    /** Sets the receiver of each message that an engine sends to another node, and of its length in bytes. */
    public void setMessageListener(ObjIntConsumer<Message> messageListener) {
        this.messageListener = messageListener;
    }

    public ClaimCheckers getClaims() {
        return claims;
    }

    void registerNode(int nodeId, Machine machine) {
        machinesByNodeId.put(nodeId, machine);
    }

    void recordMessage(Message message, byte[] encoded, boolean isRemote) {
        messageCount++;
        if (isRemote) {
            messageListener.accept(message, encoded.length);
        }
        if (!controlPlane.isPeriodic(message)) {
            lastActivityMicros = environment.getNowMicros();
        }
        messageDigest.update(encoded);
    }
}
