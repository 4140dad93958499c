# Purchases under faults

A purchase combines `LET … LIMIT 1`, computed keys, `ELSE` and a constraint. [scripts/check_purchases.py](scripts/check_purchases.py) tests that combination from outside,
through the stock Python driver, while one node at a time is killed or paused. A third of the attempts have a timeout of 5 or 50 ms. After an error a client resends the request or queries
its status, and at the end it does both for every request. The tester who wrote it is a model.

The script checks that all results and statuses of a request agree, that listings sell once and cheapest first in real time, that each wallet equals the sum of the recorded
results, and that each ledger has no gap and no negative balance.

| Five nodes, 24 clients, 24 wallets | Requests | Sales | `ELSE` | Aborted by a status query | Client timeouts | Violations |
|---|---|---|---|---|---|---|
| 100 s, 8,000 listings | 68,183 | 6,983 | 60,072 | 1,128 | 13,875 | 0 |
| 70 s, 48,000 listings | 47,998 | 40,505 | 6,788 | 705 | 9,129 | 0 |

The purchase writes neither the item nor the seller's credit to the ledger, so the script can only bound the fall between consecutive balances. It injects no network partition and no loss of a majority.

[scripts/time-purchases.py](scripts/time-purchases.py) times the purchase on six nodes with round trips of 100 ms, on busy CPUs. The median was 118 ms and the p90 131 ms, so it takes one round trip.
