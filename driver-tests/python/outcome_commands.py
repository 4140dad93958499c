"""The Python agent's commands for resends/outcomes.py, which describes them."""

from cassandra.cluster import Session
from cassandra.query import BatchStatement, SimpleStatement

from rondo_plugin import UnknownOutcomeError


class OutcomeCommands:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._buffers: dict[int, bytearray] = {}
        self._results: dict[int, int | UnknownOutcomeError] = {}

    def run_command(self, line: str) -> str:
        command, form, is_idempotent, key_text, statements = line.split(" ", 4)
        key = int(key_text)
        if command == "overwrite":
            self._buffers[key][-1] += 1
            return "ok"
        if command == "inspect":
            result = self._results[key]
            return result.get_status().name if isinstance(result, UnknownOutcomeError) else str(result)
        self._buffers[key] = bytearray(key.to_bytes(4))
        try:
            rows = self._execute_statements(statements, form, self._buffers[key], is_idempotent=is_idempotent == "1")
        except UnknownOutcomeError as error:
            self._results[key] = error
            return "unknown"
        self._results[key] = len(rows)
        return ",".join(str(row[0]) for row in rows) if command == "read" else "ok"

    def _execute_statements(
        self, statements: str, form: str, buffer: bytearray, *, is_idempotent: bool
    ) -> list[tuple[int]]:
        *first_texts, text = statements.split(";")
        statement, values = SimpleStatement(text.replace("?", "%s")), [buffer]
        if form == "prepared":
            statement, values = self._session.prepare(text).bind(values), []
        if first_texts:
            statement, values = BatchStatement().add(first_texts[0]).add(statement, values), []
        statement.is_idempotent, statement.fetch_size = is_idempotent, 2
        return list(self._session.execute(statement, values))
