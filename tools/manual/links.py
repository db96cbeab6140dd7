"""MkDocs hooks. The site's menu is the contents in docs/README.md, and a dead link is an error."""

import logging
import re
from pathlib import Path
from typing import Any

DOCS = Path(__file__).resolve().parents[2] / "docs"
LINK = re.compile(r"\[([^\[\]]+)\]\((?!https?:)([^)\s]+)\)")
CODE_BLOCK = re.compile(r"(^```.*?^```)", re.MULTILINE | re.DOTALL)
LOG = logging.getLogger("mkdocs.links")  # In a strict build, each warning is an error.


def anchors_of(page: Path) -> set[str]:
    """As GitHub makes them."""
    headings = re.findall(r"^#+ (.+)", CODE_BLOCK.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def follow(link: str, source: Path) -> Path:
    name, _, anchor = link.partition("#")
    target = (source.parent / name).resolve() if name else source
    if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors_of(target)):
        LOG.warning("%s has a dead link to %s", source.relative_to(DOCS.parent), link)
    return target


def check_links(markdown: str, source: Path) -> str:
    """A link to the rest of the repository becomes text, since the site has only docs/."""
    def rewrite(link: re.Match[str]) -> str:
        target = follow(link[2], source)
        if target.is_relative_to(DOCS) and target.is_file():
            return link[0]
        return f'<abbr title="In the repository: {target.relative_to(DOCS.parent)}">{link[1]}</abbr>'

    parts = CODE_BLOCK.split(markdown)
    return "".join(part if number % 2 else LINK.sub(rewrite, part) for number, part in enumerate(parts))


def on_config(config: dict[str, Any]) -> None:
    sections = re.findall(r"^## (.+?)\n(.*?)(?=^## |\Z)", (DOCS / "README.md").read_text(),
                          re.MULTILINE | re.DOTALL)
    config["nav"] = [{title: [{name: page} for name, page in LINK.findall(text)]} for title, text in sections]
    listed = {page for _, text in sections for _, page in LINK.findall(text)}
    for name in sorted({page.name for page in DOCS.glob("*.md")} - listed - {"README.md"}):
        LOG.warning("docs/README.md does not list %s", name)
    for guide in DOCS.parent.glob("*.md"):
        check_links(guide.read_text(), guide)


def on_page_markdown(markdown: str, **context: Any) -> str:
    return check_links(markdown, Path(context["page"].file.abs_src_path))
