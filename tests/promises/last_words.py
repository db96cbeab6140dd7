"""Says why a run failed, in as much as tools/run-tests repeats of a test: 25 lines of 400 characters."""

import os
import traceback
from collections.abc import Iterable
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from textwrap import wrap

import record
from faults import is_whole

WIDTH = 400
LINES_FOR_CAUSES = 12


def _lines(text: str, most: int) -> list[str]:
    return wrap(text, WIDTH, subsequent_indent="    ", max_lines=most)


def describe_error(error: Exception) -> str:
    frames = [f"{Path(frame.filename).name}:{frame.lineno}" for frame in traceback.extract_tb(error.__traceback__)
              if Path(frame.filename).is_relative_to(Path(__file__).parent)]
    return f"the check stopped at {' < '.join(reversed(frames))}: {error!r}"


def rungs(views: Iterable[dict]) -> str:
    return "rungs and bits " + ", ".join(f"{view['name']} {view['rung']}/{view['bits_owed']:.0f}" for view in views)


def _episodes(faults: list[dict]) -> str:
    return "episodes began: " + ", ".join(
        f"{name} {next(alike)['time']:.1f}" for name, alike in groupby(faults, lambda each: each["episode"]))


def _troubles(status: dict) -> str:
    nodes = [f"{node['id']} is {node['state']}" for role in ("hosts", "gateways", "controllers", "archivers")
             for node in status.get(role, []) if node["state"] != "up"]
    guests = [f"{guest['name']} is {guest['state']} ({guest['reason']}), on "
              + " ".join(f"{each['host']}:{each['state']}" for each in guest["replicas"])
              + f", standby {guest['standby_state']}"
              for guest in status["guests"] if not is_whole(guest) or guest["standby_state"] in ("awaited", "stalled")]
    guests += [f"{guest['name']} has archivers behind: {guest['archive']['behind']}"
               for guest in status["guests"] if guest["archive"]["behind"]]
    if sharing := status["guests_sharing_a_zone"]:
        guests.append(f"{sharing} guests have two seats in a zone")
    return f"last status, at {status['time']:.1f}: " + ("; ".join(nodes + guests) or "all is up and whole")


def lines(folder: Path, causes: list[str]) -> list[str]:
    said = [line for cause in causes for line in _lines(f"cause: {cause}", max(LINES_FOR_CAUSES // len(causes), 1))]
    said = said[:LINES_FOR_CAUSES]
    if not (folder / "events.jsonl").exists():
        return said
    events = record.load_events(folder)
    said += _lines(_episodes(events["fault"]), 3)
    said += _lines("last faults: " + "; ".join(f"{each['time']:.1f} {each['what'][:120]}"
                                               for each in events["fault"][-3:]), 1)
    if statuses := events["status"]:
        views = sorted((view for status in statuses for view in status["guests"]), key=itemgetter("bits_owed"))
        said += _lines(_troubles(statuses[-1]), 3)
        said += _lines("last " + rungs(statuses[-1]["guests"]), 1)
        said += _lines("in deepest debt, " + rungs({view["name"]: view for view in views}.values()), 2)
    starved = sum(each["seconds"] for each in events["starved"])
    return [*said, f"load average {os.getloadavg()[0]:.0f}; gateways were denied a CPU for {starved:.1f} s"]
