# U152: `verify` fails its availability check on busy CPUs

**Open; a regression is not excluded.** A tester (a model) who wrote none of the code ran `bin/rondo verify --scenario S --seed 7001` at `a6f4945a`, on four CPUs of a machine with a load average of 35 to 73.

| Scenario | Unserved, of the requests with a majority |
|---|---|
| `index-ring` | 13,291 of 20,186 |
| `ledger` | 3,046 of 7,351 |
| `drop` | 1,548 of 8,838 |
| `rejoin` | 419 of 10,516 |

`expiry`, `archive`, `archive-mixed`, `snapshot`, `trade`, `mixed` and `index` had none. No run had a wrong answer.
`ledger` had none at `971c737b`, with seed 1 and 200 steps a second. Credits and preferred coordinators came later, so compare `163f212f` with `4c1fdc50` on idle CPUs.
