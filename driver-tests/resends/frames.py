"""Reads and builds frames of native protocol v4, without compression."""

import asyncio
import enum
import struct
from dataclasses import dataclass

HEADER_LENGTH = 9
MODE_AUTOMATIC = b"\x01"
MODE_IDENTIFY = b"\x02"
_CUSTOM_PAYLOAD_FLAG = 0x04
_VALUES_FLAG = 0x01
_TIMESTAMP_FLAG = 0x20
_GLOBAL_TABLE_FLAG = 0x01
_ROWS_KIND = 2
_UNKNOWN_TYPE = 0x7777
_QUORUM = 4
_UNPREPARED = 0x2500


class Opcode(enum.IntEnum):
    ERROR = 0
    STARTUP = 1
    QUERY = 7
    RESULT = 8
    PREPARE = 9
    EXECUTE = 10
    BATCH = 13


class ErrorCode(enum.IntEnum):
    """The errors that refuse a request."""

    SERVER_ERROR = 0x0000
    UNAVAILABLE = 0x1000
    OVERLOADED = 0x1001
    IS_BOOTSTRAPPING = 0x1002
    UNAUTHORIZED = 0x2100
    INVALID = 0x2200


@dataclass
class Request:
    """A QUERY, EXECUTE or BATCH. The text, ID and values of a batch are those of its last statement."""

    frame: bytes
    payload: dict[bytes, bytes]
    text: str
    prepared_id: bytes
    values: list[bytes]
    has_timestamp: bool


class BodyReader:
    def __init__(self, frame: bytes) -> None:
        self._frame = frame
        self._position = HEADER_LENGTH

    def read_raw(self, length: int) -> bytes:
        self._position += length
        return self._frame[self._position - length : self._position]

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_raw(size), signed=size > 2)

    def read_bytes(self, length_size: int) -> bytes:
        return self.read_raw(max(0, self.read_integer(length_size)))

    def read_values(self) -> list[bytes]:
        return [self.read_bytes(4) for _ in range(self.read_integer(2))]

    def read_payload(self) -> dict[bytes, bytes]:
        entry_count = self.read_integer(2) if self._frame[1] & _CUSTOM_PAYLOAD_FLAG else 0
        return {self.read_bytes(2): self.read_bytes(4) for _ in range(entry_count)}


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    header = await reader.readexactly(HEADER_LENGTH)
    return header + await reader.readexactly(int.from_bytes(header[5:]))


def get_opcode(frame: bytes) -> int:
    return frame[4]


def get_stream_id(frame: bytes) -> bytes:
    return frame[2:4]


def parse_request(frame: bytes, prepared_texts: dict[bytes, str]) -> Request:
    """Parse a statement whose values have no names."""
    reader = BodyReader(frame)
    request = Request(frame, reader.read_payload(), "", b"", [], has_timestamp=False)

    def read_statement(*, is_prepared: bool) -> None:
        request.prepared_id = reader.read_bytes(2) if is_prepared else b""
        request.text = prepared_texts.get(request.prepared_id, "") if is_prepared else reader.read_bytes(4).decode()

    if get_opcode(frame) == Opcode.BATCH:
        reader.read_raw(1)  # The type of the batch.
        for _ in range(reader.read_integer(2)):
            read_statement(is_prepared=reader.read_integer(1) == 1)
            request.values = reader.read_values()
    else:
        read_statement(is_prepared=get_opcode(frame) == Opcode.EXECUTE)
    reader.read_raw(2)  # The consistency level.
    flags = reader.read_integer(1)
    if flags & _VALUES_FLAG and get_opcode(frame) != Opcode.BATCH:
        request.values = reader.read_values()
    request.has_timestamp = bool(flags & _TIMESTAMP_FLAG)
    return request


def parse_preparation(request: bytes, response: bytes) -> tuple[bytes, str]:
    """Return the ID and the text of a prepared statement."""
    request_reader, response_reader = BodyReader(request), BodyReader(response)
    request_reader.read_payload()
    response_reader.read_raw(4)  # The kind of the result.
    return response_reader.read_bytes(2), request_reader.read_bytes(4).decode()


def rename_driver(startup: bytes) -> bytes:
    """Return a STARTUP frame with a driver name that no node knows."""
    strings = (b"CQL_VERSION", b"3.0.0", b"DRIVER_NAME", b"Acme")
    return _replace_body(startup, struct.pack(">H", len(strings) // 2) + b"".join(map(_encode_string, strings)))


def is_unprepared(response: bytes) -> bool:
    return get_opcode(response) == Opcode.ERROR and BodyReader(response).read_integer(4) == _UNPREPARED


def create_unprepared(request: Request, prepared_id: bytes = b"") -> bytes:
    return _create_error(request, _UNPREPARED, _encode_string(prepared_id or request.prepared_id))


def create_write_timeout(request: Request) -> bytes:
    return _create_error(request, 0x1100, struct.pack(">Hii", _QUORUM, 0, 2) + _encode_string(b"CAS"))


def create_refusal(request: Request, code: ErrorCode = ErrorCode.OVERLOADED) -> bytes:
    return _create_error(request, code, struct.pack(">Hii", _QUORUM, 2, 1) if code == ErrorCode.UNAVAILABLE else b"")


def corrupt_result(response: bytes) -> bytes:
    """Return a RESULT with one row, whose column has a type that no driver knows."""
    names = b"".join(map(_encode_string, (b"keyspace", b"table", b"column")))
    metadata = struct.pack(">ii", _GLOBAL_TABLE_FLAG, 1) + names + struct.pack(">H", _UNKNOWN_TYPE)
    return _replace_body(response, struct.pack(">i", _ROWS_KIND) + metadata + struct.pack(">iiq", 1, 8, 0))


def _create_error(request: Request, code: int, details: bytes) -> bytes:
    header = b"\x84\x00" + get_stream_id(request.frame) + bytes([Opcode.ERROR])
    return _replace_body(header, struct.pack(">i", code) + _encode_string(b"Injected by the proxy") + details)


def _encode_string(data: bytes) -> bytes:
    return struct.pack(">H", len(data)) + data


def _replace_body(frame: bytes, body: bytes) -> bytes:
    return frame[:5] + struct.pack(">i", len(body)) + body
