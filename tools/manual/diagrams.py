"""MkDocs hooks that draw the mermaid blocks, with a copy of Mermaid that is part of the site."""

import shutil
from pathlib import Path
from typing import Any

MERMAID = Path(__file__).with_name("node_modules") / "@mermaid-js/tiny/dist/mermaid.tiny.js"
DRAW = f"""
<script src="assets/{MERMAID.name}"></script>
<script>
  for (const block of document.querySelectorAll(".diagram")) block.replaceChildren(block.textContent);
  mermaid.run({{ querySelector: ".diagram" }});
</script>"""


def on_page_content(html: str, **_: Any) -> str:
    return html + DRAW if 'class="diagram"' in html else html


def on_post_build(config: dict[str, Any]) -> None:
    shutil.copy(MERMAID, Path(config["site_dir"]) / "assets")
