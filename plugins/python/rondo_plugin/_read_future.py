"""One execution of a read with speculative executions, and its pages."""

from __future__ import annotations

import copy
from concurrent.futures import Future

from cassandra.cluster import _NOT_SET, QueryExhausted, ResponseFuture
from cassandra.policies import SpeculativeExecutionPolicy

from rondo_plugin._single_outcome_future import SingleOutcomeFuture, send_attempt


class ReadFuture(SingleOutcomeFuture):
    """Requests each page separately. The driver would take the late response for one page as the next page."""

    _speculation_policy: SpeculativeExecutionPolicy

    @classmethod
    def convert_future(cls, future: ResponseFuture, speculation_policy: SpeculativeExecutionPolicy) -> None:
        """Make `future`, which has not been sent, an instance."""
        future.__class__ = cls
        future._speculation_policy = speculation_policy

    def start_fetching_next_page(self) -> None:
        """Request the next page, with its own timeout and speculative executions."""
        if not self._paging_state:
            raise QueryExhausted
        message = copy.copy(self.message)
        message.paging_state = self._paging_state
        self._event.clear()
        self._final_result = _NOT_SET
        self._final_exception = None
        plan = self._speculation_policy.new_plan(self.query.keyspace or self.session.keyspace, self.query)
        send_attempt(self._create_attempt(message, plan)).add_done_callback(self._handle_page)

    def _handle_page(self, page: Future[ResponseFuture]) -> None:
        error = page.exception()
        if error is None:
            self._finish_with_result(page.result())
        else:
            self._finish_with_error(error)
