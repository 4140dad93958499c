# Shared by bin/benchmark and bin/compare.

def fixed: if . >= 100 then round elif . >= 10 then (. * 10 | round) / 10 else (. * 100 | round) / 100 end;

# The figures that bin/compare tabulates, from a report of 'rondo bench' and the nodes' counts for each second.
def figures($rates):
    .total.throughputPerSecond as $throughput
    | first((.operations[] | select(.appliedCount != null and .successCount > 0) | .latency), {}) as $cas
    | {
        "operations a second": $throughput,
        "CPU time an operation (µs)": .server.cpuMicrosPerOperation,
        "busy cores": .server.busyCoreCount,
        "CAS p50 (ms)": $cas.p50Millis,
        "CAS p99 (ms)": $cas.p99Millis,
        "errors": .total.errorCount,
        "wrong answers": .violationCount
    } + ($rates | with_entries(select($throughput > 0) | {key: "bytes \(.key) an operation", value: (.value / $throughput)}))
    | with_entries(select(.value != null));

# The CAS p99 of the median and the worst second, and the errors, among the seconds that start in [$first, $last).
def summarize_interval($name; $first; $last):
    .startEpochMillis as $start
    | [.timeline[] | select($start + .index * 1000 | . >= $first and . < $last)]
    | (map(.conditionalLatency.p99Millis | fixed) | sort) as $values
    | "\($name)=\($values[length / 2 | floor])/\($values[-1]) errors=\(map(.errorCount) | add)";
