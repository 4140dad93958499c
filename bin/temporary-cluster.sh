# Sourced by test scripts that run in the root of the repository.

# Starts three nodes from the address $1 on, in the new directory RONDO_CLUSTER. The caller's EXIT trap must stop them.
start_temporary_cluster() {
    RONDO_CLUSTER=$(mktemp -d)
    export RONDO_CLUSTER
    bin/rondo cluster start --dir "$RONDO_CLUSTER" --base-address "$1" --profile small
}

# $1 is the exit status of the tests. After a failure, the directory stays and the end of each log is printed.
stop_temporary_cluster() {
    bin/rondo cluster stop --dir "$RONDO_CLUSTER"
    if (($1 == 0)); then
        rm -rf "$RONDO_CLUSTER"
    else
        find "$RONDO_CLUSTER" -name node.log -exec tail --verbose --lines 40 {} + >&2
        echo "The directory of the cluster is kept: $RONDO_CLUSTER" >&2
    fi
}
