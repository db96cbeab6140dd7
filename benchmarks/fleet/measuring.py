"""What the scripts of a run on several machines share. They need only Python's own library."""

import argparse
import json
import os
import pathlib
import subprocess
import time
from typing import Any, Sequence

TERCET = os.environ.get("TERCET", "tercet")
WARMUP_SECONDS = 5
Phase = dict[str, Any]  # What `summarize` prints.


def add_phase_options(parser: argparse.ArgumentParser) -> None:
    """Those that are the same on every machine."""
    parser.add_argument("phase", help="its name, which begins its guests' names")
    parser.add_argument("--seconds", type=int, default=300,
                        help=f"to measure, after {WARMUP_SECONDS} of warming up")
    parser.add_argument("--out", type=pathlib.Path, required=True,
                        help="for a folder of the phase's name. Once each generator's has a file "
                             "ready-SHARE, write a Unix time into `start` there, on every machine")


def phase_folder(options: argparse.Namespace) -> pathlib.Path:
    folder = options.out / options.phase
    folder.mkdir(parents=True, exist_ok=True)
    return folder


def await_start(options: argparse.Namespace) -> float:
    """When the warm-up begins."""
    file = phase_folder(options) / "start"
    while not (file.exists() and file.read_text().endswith("\n")):
        time.sleep(0.1)
    return float(file.read_text())


def ask(*words: object, check: bool = True) -> Any:
    """Runs a command of Tercet's, and returns its report. TERCET_CLUSTER names the cluster."""
    done = subprocess.run([TERCET, *map(str, words), "--json"], stdout=subprocess.PIPE, check=check)
    return json.loads(done.stdout)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))] if values else 0


def read_phase(file: pathlib.Path) -> Phase:
    phase = json.loads(file.read_text())
    names, *rows = phase["guests"]
    return phase | {"guests": [dict(zip(names, row)) for row in rows]}
