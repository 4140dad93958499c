package io.rondo.archive.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The points from {@code firstMicros} to {@code lastMicros}, both included. The state at a point has the transactions with a lower cluster time. */
public record Window(long firstMicros, long lastMicros) {
    /** The union of {@code windows}, in ascending order. */
    static List<Window> joinAll(Stream<Window> windows) {
        List<Window> joined = new ArrayList<>();
        windows.sorted(Comparator.comparingLong(Window::firstMicros)).forEachOrdered(window -> {
            Window previous =
                    !joined.isEmpty() && joined.getLast().contains(window.firstMicros) ? joined.removeLast() : window;
            joined.add(new Window(previous.firstMicros, Math.max(previous.lastMicros, window.lastMicros)));
        });
        return joined;
    }

    /** Both arguments and the result are ascending. */
    static List<Window> intersectAll(List<Window> first, List<Window> second) {
        List<Window> common = new ArrayList<>();
        for (Window left : first) {
            for (Window right : second) {
                if (left.firstMicros <= right.lastMicros && right.firstMicros <= left.lastMicros) {
                    common.add(new Window(
                            Math.max(left.firstMicros, right.firstMicros),
                            Math.min(left.lastMicros, right.lastMicros)));
                }
            }
        }
        return common;
    }

    public boolean contains(long pointMicros) {
        return firstMicros <= pointMicros && pointMicros <= lastMicros;
    }

    long findNearestPoint(long pointMicros) {
        return Math.clamp(pointMicros, firstMicros, lastMicros);
    }
}
