"""A proxy in front of every node, which passes each statement to a handler."""

from __future__ import annotations

import asyncio
import socket
import struct
from collections.abc import Awaitable, Callable, Coroutine

from resends import frames
from resends.frames import Opcode, Request

NODE_PORT = 9042

type Handler = Callable[[Connection, Request], Awaitable[None]]

_tasks: set[asyncio.Task[None]] = set()


def start_task(coroutine: Coroutine[object, object, None]) -> asyncio.Task[None]:
    """Start a task and keep it alive, since the event loop has only a weak reference."""
    task = asyncio.create_task(coroutine)
    _tasks.add(task)
    task.add_done_callback(_tasks.discard)
    return task


class Proxy:
    """Listens at `port` of each node's address, and connects from `source_address`, or else from the node's own."""

    def __init__(
        self,
        hosts: list[str],
        port: int,
        handler: Handler,
        source_address: str | None = None,
        *,
        renames_driver: bool = False,
    ) -> None:
        self.hosts = hosts
        self.port = port
        self.handler = handler
        self.source_address = source_address
        self.renames_driver = renames_driver
        self.connections: list[Connection] = []
        self.prepared_texts: dict[bytes, str] = {}
        self.forwarding_events = {host: asyncio.Event() for host in hosts}
        self._listeners: list[asyncio.Server] = []

    async def start_listeners(self) -> None:
        for host in self.hosts:
            self.forwarding_events[host].set()
            self._listeners.append(await asyncio.start_server(self._serve_client, host, self.port))

    def close_sockets(self) -> None:
        for listener in self._listeners:
            listener.close()
        for connection in self.connections:
            connection.node.close()

    async def _serve_client(self, requests: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        host = client.get_extra_info("sockname")[0]
        local_address = (self.source_address or host, 0)
        try:
            responses, node = await asyncio.open_connection(host, NODE_PORT, local_addr=local_address)
        except ConnectionError:
            client.close()
            return
        connection = Connection(self, host, client, node)
        self.connections.append(connection)
        start_task(connection.read_responses(responses))
        start_task(connection.read_requests(requests))


class Connection:
    """A driver's connection, and the proxy's own to the same node. The latter stays open if the former closes."""

    def __init__(self, proxy: Proxy, host: str, client: asyncio.StreamWriter, node: asyncio.StreamWriter) -> None:
        self.host = host
        self.client = client
        self.node = node
        self._proxy = proxy
        self._pending_responses: dict[bytes, asyncio.Future[bytes]] = {}

    async def read_requests(self, requests: asyncio.StreamReader) -> None:
        try:
            while True:
                frame = await frames.read_frame(requests)
                await self._proxy.forwarding_events[self.host].wait()
                start_task(self._handle_frame(frame))
        except (OSError, EOFError):
            self.client.close()

    async def read_responses(self, responses: asyncio.StreamReader) -> None:
        try:
            while True:
                frame = await frames.read_frame(responses)
                pending = self._pending_responses.pop(frames.get_stream_id(frame), None)
                if pending is None:
                    self.send_response(frame)
                else:
                    pending.set_result(frame)
        except (OSError, EOFError):
            self.client.close()

    def send_response(self, frame: bytes) -> None:
        if not self.client.is_closing():
            self.client.write(frame)

    def reset_node_connection(self) -> None:
        self.node.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.node.transport.abort()

    async def call_node(self, frame: bytes) -> bytes:
        """Send `frame` to the node, and return the response without passing it on."""
        response = self._pending_responses[frames.get_stream_id(frame)] = asyncio.Future[bytes]()
        self.node.write(frame)
        return await response

    async def forward_request(self, request: Request) -> None:
        response = await self.call_node(request.frame)
        await self._proxy.forwarding_events[self.host].wait()
        self.send_response(response)

    async def _handle_frame(self, frame: bytes) -> None:
        opcode = frames.get_opcode(frame)
        if opcode in (Opcode.QUERY, Opcode.EXECUTE, Opcode.BATCH):
            await self._handle_statement(frames.parse_request(frame, self._proxy.prepared_texts))
            return
        if opcode == Opcode.STARTUP and self._proxy.renames_driver:
            frame = frames.rename_driver(frame)
        response = await self.call_node(frame)
        if opcode == Opcode.PREPARE and frames.get_opcode(response) == Opcode.RESULT:
            self._proxy.prepared_texts.update([frames.parse_preparation(frame, response)])
        self.send_response(response)

    async def _handle_statement(self, request: Request) -> None:
        if "system.peers" in request.text or ("system.local" in request.text and "now()" not in request.text):
            # The driver must reach the other nodes through the proxy too.
            response = await self.call_node(request.frame)
            node_port, proxy_port = (struct.pack(">ii", 4, port) for port in (NODE_PORT, self._proxy.port))
            self.send_response(response.replace(node_port, proxy_port))
        else:
            await self._proxy.handler(self, request)
