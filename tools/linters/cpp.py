"""The checks of C and C++, which take their flags from a configured build."""
import dataclasses
import json
import pathlib
import re
import shlex

from .job import ROOT, Job


@dataclasses.dataclass
class Batch:
    """Sources that the build compiles as one, or a source that it compiles alone."""
    sources: list[pathlib.Path]
    compiler: str
    flags: list[str]


def batches(build: pathlib.Path, files: list[str]) -> list[Batch]:
    """The build's batches, cut down to these files. A header stands for the source of its name."""
    wanted = {ROOT / re.sub(r"\.h$", ".cpp", name) for name in files}
    found = []
    for unit in json.loads((build / "compile_commands.json").read_text()):
        file = pathlib.Path(unit["file"])
        included = re.findall(r'#include "(.*)"', file.read_text()) if file.parent.name == "Unity" else [file]
        sources = [path for name in included if (path := pathlib.Path(name).resolve()) in wanted]
        wanted -= set(sources)
        if sources:
            compiler, *flags = shlex.split(unit["command"])
            found.append(Batch(sources, compiler, flags[:flags.index("-o")]))
    return found


def clang_tidy(batch: Batch, scratch: pathlib.Path, number: int) -> Job:
    # The analyzer silently skips included sources, unless the including file has this name.
    unified = scratch / f"UnifiedSource{number}{batch.sources[0].suffix}"
    unified.write_text("".join(f'#include "{source}"  // NOLINT(bugprone-suspicious-include)\n'
                               for source in batch.sources))
    return Job("clang-tidy", ["clang-tidy-19", "--quiet", f"--config-file={ROOT}/.clang-tidy",
                              unified, "--", *batch.flags])


def jobs(files: list[str], scratch: pathlib.Path, build: pathlib.Path, one_in: int) -> list[Job]:
    """The largest batches come first, so that none is left to run alone at the end."""
    chosen = sorted(batches(build, files)[::one_in], reverse=True,
                    key=lambda batch: sum(source.stat().st_size for source in batch.sources))
    # In a batch, a source may lean on its neighbour's includes, and break when a new file parts them.
    alone = [Job("compile-alone", [batch.compiler, *batch.flags, "-fsyntax-only", source])
             for batch in chosen for source in batch.sources]
    return [clang_tidy(batch, scratch, number) for number, batch in enumerate(chosen)] + alone
