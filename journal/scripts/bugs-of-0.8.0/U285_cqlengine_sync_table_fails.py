"""cqlengine's sync_table must succeed at each start of an application whose model has a table option that Rondo accepts.

CONTROL=1 uses only the option comment.
"""
import os
from clients_harness import IS_CONTROL, run_scenario

OPTIONS = {"comment": "wallets"} if IS_CONTROL else {
    "gc_grace_seconds": 3600, "bloom_filter_fp_chance": 0.1, "speculative_retry": "99p", "crc_check_chance": 1.0, "min_index_interval": 128}


def check_sync_table(cluster):
    os.environ["CQLENG_ALLOW_SCHEMA_MANAGEMENT"] = "1"
    from cassandra.cqlengine import columns, connection, management, models
    cluster.start_nodes()
    connection.setup(cluster.hosts, "ks")
    failed_options = []
    for name, value in OPTIONS.items():
        model = type("Wallet", (models.Model,), {
            "__table_name__": "wallets_" + name, "__options__": {name: value}, "player": columns.Integer(primary_key=True), "coins": columns.Integer()})
        management.sync_table(model)
        try:
            management.sync_table(model)
        except KeyError as error:
            print(error)
            failed_options.append(name)
    return bool(failed_options), f"The second sync_table failed for {len(failed_options)} of {len(OPTIONS)} options: {failed_options}"


run_scenario(check_sync_table)
