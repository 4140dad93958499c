package io.rondo.protocol.host;

/** The streaming rate of a node, which its engines share. */
public record StreamingBudget(Throttle inbound, Throttle outbound) {
    public static StreamingBudget create(long bytesPerSecond) {
        return new StreamingBudget(new Throttle(bytesPerSecond), new Throttle(bytesPerSecond));
    }

    public void setRate(long bytesPerSecond) {
        inbound.setRate(bytesPerSecond);
        outbound.setRate(bytesPerSecond);
    }
}
