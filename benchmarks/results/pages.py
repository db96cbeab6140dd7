"""Puts tables and plots into the manual's pages of results."""

import pathlib
import re

import matplotlib
from matplotlib.figure import Figure


def markdown(heading: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [heading, ["---"] * len(heading), *rows])


def replace_table(page: pathlib.Path, name: str, table: str) -> None:
    """Replaces the one that follows `<!-- report: NAME -->` and an empty line."""
    text = page.read_text(encoding="utf-8")
    page.write_text(re.sub(rf"(?<=<!-- report: {name} -->\n\n)(\|.*\n)*", table, text, count=1), encoding="utf-8")


def save_plot(figure: Figure, file: pathlib.Path) -> None:
    """The same measurements always give the same bytes."""
    file.parent.mkdir(exist_ok=True)
    with matplotlib.rc_context({"svg.hashsalt": file.parent.name, "svg.fonttype": "none"}):
        figure.savefig(file, metadata={"Date": None})
