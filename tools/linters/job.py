"""One run of one linter, and which of its findings count."""
import dataclasses
import os
import pathlib
import re
import subprocess
from collections.abc import Sequence

HERE = pathlib.Path(__file__).resolve().parent
ROOT = HERE.parents[1]

# "path:12:" or "path(12,", and the indented lines that follow.
FINDING = re.compile(r"^(?:vet: )?([^\s:(]+)[:(]\d+.*(?:\n[ \t].*)*", re.MULTILINE)


@dataclasses.dataclass
class Job:
    tool: str
    command: Sequence[str | pathlib.Path]
    folder: pathlib.Path = ROOT
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    # For a tool that reads a whole package: the files whose findings count.
    only: Sequence[str] | None = None
    # A file that is named after all of this run's inputs, and exists once they have passed.
    passed_mark: pathlib.Path | None = None

    def run(self) -> str:
        """Returns the tool's complaints, or "" if it has none."""
        if self.passed_mark and self.passed_mark.exists():
            return ""
        try:
            done = subprocess.run(self.command, cwd=self.folder, env=os.environ | self.environment,
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        except FileNotFoundError:
            return f"{self.command[0]} is missing. `make lint-tools` installs it."
        if done.returncode == 0:
            if self.passed_mark:
                self.passed_mark.touch()
            return ""
        findings = list(FINDING.finditer(done.stdout))
        if self.only is None or not findings:
            return done.stdout or f"It exited with status {done.returncode}."
        wanted = {ROOT / name for name in self.only}
        return "\n".join(finding[0] for finding in findings
                         if (self.folder / finding[1]).resolve() in wanted)
