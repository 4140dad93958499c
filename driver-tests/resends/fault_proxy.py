"""The proxy of the plug-ins' tests. It listens at RONDO_PROXY_PORT of each address in RONDO_HOSTS.

A request selects its fault by the text `fault:NAME:` anywhere in its statement or values:

- `late`: the first copy runs, but gets WriteTimeout.
- `silent`: every copy runs, but gets WriteTimeout.
- `lost`: every copy gets WriteTimeout without running.
- `refused`: every copy gets Overloaded.
- `closed`: the first copy runs, and its connection closes. Later ones get Overloaded.
- `isolated`: as `silent`, and the first request for the transaction ID gets WriteTimeout.
- `payload`: the request gets Overloaded unless it has the custom payload `trace`.

Copies are frames with the same request ID, or else with the same text and values.
The proxy also reports the cluster's time an hour early, so that a test can tell which clock has dated an ID.
"""

import asyncio
import os
import re
import uuid

from resends import frames
from resends.proxy import Connection, Proxy

_FAULT = re.compile(rb"fault:(\w+):")
_HOUR_TICKS = 3600 * 10_000_000

_seen_requests: set[object] = set()


async def inject_fault(connection: Connection, request: frames.Request) -> None:
    match = _FAULT.search(request.frame + request.text.encode())
    fault = match[1].decode() if match else ""
    is_identification = request.payload.get(b"request-mode") == frames.MODE_IDENTIFY
    identity = (request.payload.get(b"request-id") or (request.text, *request.values), is_identification)
    is_first = identity not in _seen_requests

    if is_identification and fault == "isolated" and is_first:
        _seen_requests.add(identity)
        connection.send_response(frames.create_write_timeout(request))
    elif is_identification or not fault or (fault == "late" and not is_first) or b"trace" in request.payload:
        await connection.forward_request(request)
    elif fault in ("refused", "payload") or (fault == "closed" and not is_first):
        connection.send_response(frames.create_refusal(request))
    else:
        if fault != "lost" and frames.is_unprepared(response := await connection.call_node(request.frame)):
            connection.send_response(response)
            return
        _seen_requests.add(identity)
        if fault == "closed":
            connection.client.close()
        connection.send_response(frames.create_write_timeout(request))


async def handle_request(connection: Connection, request: frames.Request) -> None:
    if not request.text.startswith("SELECT now()"):
        await inject_fault(connection, request)
        return
    response = await connection.call_node(request.frame)
    ticks = uuid.UUID(bytes=response[-16:]).time - _HOUR_TICKS
    early_time = uuid.UUID(fields=(ticks & 0xFFFF_FFFF, ticks >> 32 & 0xFFFF, ticks >> 48, 0, 0, 0), version=1)
    connection.send_response(response[:-16] + early_time.bytes)


async def run_proxy() -> None:
    proxy = Proxy(os.environ["RONDO_HOSTS"].split(","), int(os.environ["RONDO_PROXY_PORT"]), handle_request)
    await proxy.start_listeners()
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(run_proxy())
