package io.rondo.membership.fake;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Virtual time. */
public final class EventQueue {
    private record Event(long micros, long sequence, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::micros).thenComparingLong(Event::sequence));
    private long nowMicros;
    private long sequence;

    public long getNowMicros() {
        return nowMicros;
    }

    public void schedule(long delayMicros, Runnable task) {
        events.add(new Event(nowMicros + delayMicros, sequence++, task));
    }

    public void runFor(long micros) {
        long endMicros = nowMicros + micros;
        while (!events.isEmpty() && events.peek().micros <= endMicros) {
            Event event = events.remove();
            nowMicros = event.micros;
            event.task.run();
        }
        nowMicros = endMicros;
    }
}
