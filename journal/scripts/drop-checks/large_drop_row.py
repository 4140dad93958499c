"""Purchases from a row just above 512 KiB must be served in batches, as they are just below it. CONTROL=1 uses 500,000 bytes. No faults."""
from harness import *


async def scenario(cluster):
    cluster.start_nodes(6, range_count=32, heap_size="400m")
    await create_shop(cluster, 6, 1000)
    connections = [Connection(cluster.get_host(number), 8) for number in range(1, 7)]
    await connections[0].execute_with_retries("ALTER TABLE ks.counts ADD pad blob")
    for byte_count in (0, 500_000, 500_000 if IS_CONTROL else 560_000, 500_000):
        await connections[0].execute_prepared("UPDATE ks.counts SET pad = :pad WHERE k = 0", {"pad": os.urandom(byte_count)})
        counts, deadline = collections.Counter(), time.monotonic() + 7

        async def run_client():
            while time.monotonic() < deadline:
                await asyncio.sleep(random.random() * 0.6)
                error = await send_transfer(random.choice(connections), 0, random.randrange(1, 1000))
                counts[error.name if error else "ok"] += 1

        await asyncio.gather(*[run_client() for _ in range(300)])
        print(byte_count, dict(counts))
        if byte_count > 500_000 and counts["ok"] < 0.9 * sum(counts.values()):
            return True
    return False


run_scenario(scenario)
