"""Caches the `if_deleted_version` and `max_overwritten_version` of workspaces."""

from typing import NamedTuple

from worthwise.types import Problem

MAX_OVERWRITTEN_VERSION_HEADER = "Worthwise-Max-Overwritten-Version"
_MAX_WORKSPACE_COUNT = 10_000


class Conditions(NamedTuple):
    deleted_version: int = 0
    max_overwritten_version: int = 0


class DeletedVersions:
    """A deletion or a restore lowers source versions, so only these conditions keep a resend from applying again."""

    def __init__(self) -> None:
        self._conditions_by_workspace_id: dict[str, Conditions] = {}

    def get_conditions(self, workspace_id: str) -> Conditions:
        return self._conditions_by_workspace_id.get(workspace_id, Conditions())

    def correct_conditions(self, workspace_id: str, sent: Conditions, problem: Problem) -> Conditions:
        """Returns the conditions that `problem` names if it refuses `sent`, and otherwise `sent`."""
        if problem["code"] == "workspace_reopened" and "deleted_version" in problem:
            corrected = sent._replace(deleted_version=problem["deleted_version"])
        elif problem["code"] == "document_overwritten" and "committed_version" in problem:
            corrected = sent._replace(max_overwritten_version=problem["committed_version"])
        else:
            return sent
        if len(self._conditions_by_workspace_id) >= _MAX_WORKSPACE_COUNT:
            self._conditions_by_workspace_id.clear()
        self._conditions_by_workspace_id[workspace_id] = corrected
        return corrected
