"""Usage: check_purchases.py CLUSTER_DIRECTORY HOST[,HOST...] DURATION_SECONDS HISTORY_FILE

Sends market purchases with request IDs through the Python driver while nodes of a local cluster are killed and paused.
Writes every request and response to HISTORY_FILE, checks them against the final rows, and exits with status 1 on a
violation. The hosts must be all nodes of the cluster. See ../purchase-check.md.
"""

import json
import random
import subprocess
import sys
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from cassandra import DriverException, InvalidRequest
from cassandra.cluster import Cluster, NoHostAvailable
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.policies import ConstantReconnectionPolicy
from cassandra.protocol import ErrorMessage

LAUNCHER = Path(__file__).parents[2] / "bin" / "rondo"
PLAYER_COUNT, KIND_COUNT, LISTING_COUNT, CLIENT_COUNT = 24, 4, 48_000, 24
INITIAL_COINS, MAX_PRICE = 8000, 200
TIMEOUTS_SECONDS = (0.005, 0.05, 2, 2, 2, 2)
TRANSIENT_ERRORS = (DriverException, NoHostAvailable, ErrorMessage)
TABLES = (
    "wallets (player bigint PRIMARY KEY, coins bigint CHECK coins >= 0, gems bigint, sequence bigint,"
    " balances map<text, bigint>)",
    "listings (kind int, price bigint, item bigint, PRIMARY KEY (kind, price, item))",
    "ledger (player bigint, sequence bigint, balance bigint, PRIMARY KEY (player, sequence))",
)
PURCHASE = """BEGIN TRANSACTION USING REQUEST_ID ?
  LET offer = (SELECT price, item FROM listings WHERE kind = ? LIMIT 1);
  LET buyer = (SELECT coins, sequence FROM wallets WHERE player = ?);
  SELECT offer.item;
  IF offer IS NOT NULL AND (buyer.coins >= offer.price + 1 OR offer.price = 0) THEN
    DELETE FROM listings WHERE kind = ? AND price = offer.price AND item = offer.item;
    UPDATE wallets SET coins -= offer.price, sequence += 1 WHERE player = ?;
    UPDATE wallets SET coins += offer.price * 95 / 100 WHERE player = ?;
    INSERT INTO ledger (player, sequence, balance) VALUES (?, buyer.sequence + 1, buyer.coins - offer.price);
  ELSE
    UPDATE wallets SET gems = coalesce(gems, 0) + 1 WHERE player = ?;
  END IF
COMMIT TRANSACTION;"""


@dataclass
class Purchase:
    """`responses` holds pairs of a type (result, status, invalid or error) and a value, in the order of arrival."""

    kind: int
    buyer: int
    seller: int
    request_id: uuid.UUID = field(default_factory=lambda: uuid.uuid1(random.getrandbits(48)))
    start_time: float = field(default_factory=time.monotonic)
    end_time: float = 0
    responses: list[tuple[str, Any]] = field(default_factory=list)

    def get_values(self, response_type: str) -> set[Any]:
        return {value for each_type, value in self.responses if each_type == response_type}


def get_price(item: int) -> int:
    """Prices do not fall with `item`, so the items of a kind must sell in ascending order."""
    return item * MAX_PRICE // LISTING_COUNT


class MarketClient:
    def __init__(self, hosts: list[str]) -> None:
        self.session = Cluster(hosts, reconnection_policy=ConstantReconnectionPolicy(0.5, None)).connect()
        keyspace = f"market_{int(time.time())}"
        self.session.execute(f"CREATE KEYSPACE {keyspace} WITH replication = {{'class': 'SimpleStrategy'}}")
        self.session.set_keyspace(keyspace)
        for table in TABLES:
            self.session.execute(f"CREATE TABLE {table}")
        wallets = [(player, INITIAL_COINS, 0) for player in range(PLAYER_COUNT)]
        listings = [(item % KIND_COUNT, get_price(item), item) for item in range(LISTING_COUNT)]
        self.insert_rows("wallets (player, coins, sequence)", wallets)
        self.insert_rows("listings (kind, price, item)", listings)
        self.purchase_statement = self.session.prepare(PURCHASE)
        self.status_statement = self.session.prepare("SELECT transaction_status(?) FROM wallets WHERE player = ?")

    def insert_rows(self, target: str, rows: list[tuple[int, int, int]]) -> None:
        execute_concurrent_with_args(self.session, self.session.prepare(f"INSERT INTO {target} VALUES (?, ?, ?)"), rows)

    def send_purchase(self, purchase: Purchase, timeout_seconds: float) -> bool:
        """Returns whether the response is final."""
        kind, buyer = purchase.kind, purchase.buyer
        values = (purchase.request_id, kind, buyer, kind, buyer, purchase.seller, buyer, buyer)
        try:
            row = self.session.execute(self.purchase_statement, values, timeout=timeout_seconds).one()
            purchase.responses.append(("result", tuple(row)))
        except InvalidRequest as error:
            purchase.responses.append(("invalid", str(error)))
        except TRANSIENT_ERRORS as error:
            purchase.responses.append(("error", type(error).__name__))
            return False
        return True

    def query_status(self, purchase: Purchase) -> bool:
        """Returns whether the query got a status."""
        values = (purchase.request_id, random.choice((purchase.buyer, purchase.seller)))
        try:
            row = self.session.execute(self.status_statement, values, timeout=2).one()
        except TRANSIENT_ERRORS as error:
            purchase.responses.append(("error", type(error).__name__))
            return False
        purchase.responses.append(("status", row[0]))
        return True

    def run_purchases(self, deadline: float) -> list[Purchase]:
        purchases = []
        while time.monotonic() < deadline:
            buyer, seller = random.choices(range(PLAYER_COUNT), k=2)
            purchase = Purchase(random.randrange(KIND_COUNT), buyer, seller)
            while not self.send_purchase(purchase, random.choice(TIMEOUTS_SECONDS)):
                if random.random() < 0.3 and self.query_status(purchase):
                    break
            purchase.end_time = time.monotonic()
            purchases.append(purchase)
        return purchases

    def repeat_purchase(self, purchase: Purchase) -> None:
        while not (self.send_purchase(purchase, 5) and self.query_status(purchase)):
            time.sleep(0.1)


def run_cluster_command(directory: str, *arguments: str) -> str:
    return subprocess.check_output([LAUNCHER, "cluster", *arguments, "--dir", directory], text=True)


def inject_faults(directory: str, node_count: int, deadline: float) -> Iterator[str]:
    """Alternates kills and pauses until `deadline`, and yields a violation if a node has exited by itself."""
    faults = [("kill", "restart"), ("pause", "resume")]
    while time.monotonic() < deadline:
        node = str(random.randint(1, node_count))
        for command in faults[0]:
            print(command, node, flush=True)
            run_cluster_command(directory, command, "--node", node)
            time.sleep(random.uniform(0.5, 3))
        faults.reverse()
        status = run_cluster_command(directory, "status")
        if status.count("serving") != node_count:
            yield f"A node is not serving:\n{status}"


def check_responses(purchase: Purchase) -> Iterator[str]:
    results, statuses = purchase.get_values("result"), purchase.get_values("status")
    is_applied = statuses == {"APPLIED"} and len(results) == 1 and not purchase.get_values("invalid")
    is_aborted = statuses == {"ABORTED"} and not results
    if not (is_applied or is_aborted):
        yield f"The responses disagree: {purchase}"


def check_listings(session: Any, sales: list[tuple[int, Purchase]]) -> Iterator[str]:
    for kind in range(KIND_COUNT):
        kind_sales = [(item, purchase) for item, purchase in sales if purchase.kind == kind]
        remaining_items = [row.item for row in session.execute("SELECT item FROM listings WHERE kind = %s", [kind])]
        if [item for item, _ in kind_sales] + remaining_items != list(range(kind, LISTING_COUNT, KIND_COUNT)):
            yield f"A listing of kind {kind} was skipped, lost or sold twice"
        latest_start_time = 0.0
        for item, purchase in kind_sales:
            if purchase.end_time < latest_start_time:
                yield f"Item {item} was sold before a cheaper item: {purchase}"
            latest_start_time = max(latest_start_time, purchase.start_time)


def check_wallets(session: Any, sales: list[tuple[int, Purchase]], else_counts: Counter[int]) -> Iterator[str]:
    for player in range(PLAYER_COUNT):
        debits = [get_price(item) for item, purchase in sales if purchase.buyer == player]
        credits = [get_price(item) * 95 // 100 for item, purchase in sales if purchase.seller == player]
        expected = (INITIAL_COINS - sum(debits) + sum(credits), else_counts[player] or None, len(debits))
        wallet = session.execute("SELECT coins, gems, sequence FROM wallets WHERE player = %s", [player]).one()
        if tuple(wallet) != expected or wallet.coins < 0:
            yield f"Player {player} has {wallet}, expected {expected}"
        ledger = list(session.execute("SELECT sequence, balance FROM ledger WHERE player = %s", [player]))
        if [row.sequence for row in ledger] != list(range(1, len(debits) + 1)):
            yield f"The ledger of player {player} does not have the sequence numbers 1 to {len(debits)}"
        previous_balance = INITIAL_COINS
        for row in ledger:
            if row.balance < max(0, previous_balance - max(debits, default=0)):
                yield f"The ledger of player {player} falls from {previous_balance} to {row}"
            previous_balance = row.balance


def check_history(session: Any, purchases: list[Purchase]) -> Iterator[str]:
    sales = []
    else_counts: Counter[int] = Counter()
    for purchase in purchases:
        yield from check_responses(purchase)
        for is_applied, item in purchase.get_values("result"):
            if is_applied:
                sales.append((item, purchase))
            else:
                else_counts[purchase.buyer] += 1
    print(f"{len(purchases)} requests, {len(sales)} sales, {else_counts.total()} ELSE branches")
    sales.sort(key=lambda sale: sale[0])
    yield from check_listings(session, sales)
    yield from check_wallets(session, sales, else_counts)


def main() -> None:
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    directory, host_list, duration_seconds, history_file = sys.argv[1:]
    hosts = host_list.split(",")
    client = MarketClient(hosts)
    deadline = time.monotonic() + float(duration_seconds)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(client.run_purchases, deadline) for _ in range(CLIENT_COUNT)]
        violations = list(inject_faults(directory, len(hosts), deadline))
        purchases = [purchase for future in futures for purchase in future.result()]
        list(executor.map(client.repeat_purchase, purchases))
    Path(history_file).write_text("".join(json.dumps(asdict(purchase), default=str) + "\n" for purchase in purchases))
    responses = (response for purchase in purchases for response in purchase.responses)
    print(Counter(value if name in ("status", "error") else name for name, value in responses))
    violations += check_history(client.session, purchases)
    print(*violations, f"{len(violations)} violations", sep="\n")
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
