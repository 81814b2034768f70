"""Caches the `if_deleted_version` of reopened workspaces."""

from worthwise.types import Problem

_MAX_WORKSPACE_COUNT = 10_000


class DeletedVersions:
    """A deletion clears source versions, so only this condition keeps a resend from applying after a reopening."""

    def __init__(self) -> None:
        self._versions_by_workspace_id: dict[str, int] = {}

    def get_version(self, workspace_id: str) -> int:
        return self._versions_by_workspace_id.get(workspace_id, 0)

    def correct_version(self, workspace_id: str, sent_version: int, problem: Problem) -> int:
        """Returns the version that `problem` names if it refuses `sent_version`, and otherwise `sent_version`."""
        if problem["code"] != "workspace_reopened" or "deleted_version" not in problem:
            return sent_version
        if len(self._versions_by_workspace_id) >= _MAX_WORKSPACE_COUNT:
            self._versions_by_workspace_id.clear()
        self._versions_by_workspace_id[workspace_id] = problem["deleted_version"]
        return problem["deleted_version"]
