"""The state that the scenarios of one run share."""

from collections import Counter
from dataclasses import dataclass, field

from resends.agent import Agent
from resends.database import Database

HOUR_MICROS = 3600 * 1_000_000


@dataclass
class Context:
    database: Database
    has_plugin: bool
    overwriters: dict[str, Agent] = field(default_factory=dict)
    verdict_counts: Counter[str] = field(default_factory=Counter)

    def report_verdict(self, agent: Agent, name: str, details: str, residue: str = "", *, is_correct: bool) -> None:
        """Print one line. `residue` names a failure that no server can prevent, which is allowed without a plug-in."""
        residue = "" if self.has_plugin else residue
        verdict = "ok" if is_correct else "residue" if residue else "FAILED"
        self.verdict_counts[verdict] += 1
        label = f"{name} [{residue}]" if residue else name
        print(f"{verdict:8}{agent.name:26}{label:76} {details}", flush=True)

    def is_allowed(self, outcome: str) -> bool:
        """Return whether a write whose condition holds may end in `outcome` after a fault."""
        return outcome == "ok" if self.has_plugin else outcome != "not-applied"
