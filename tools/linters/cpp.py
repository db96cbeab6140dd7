"""The checks of C and C++, which take their flags from a configured build."""
import concurrent.futures
import dataclasses
import functools
import hashlib
import json
import math
import pathlib
import re
import shlex
import subprocess

from .job import ROOT, Job

# An empty file for each check that has passed. Delete the folder to check everything again.
PASSED = pathlib.Path.home() / ".cache/tercet-lint"
# The analyzer can spend over 20 minutes on a whole batch of unit tests, so large batches are cut up.
BYTES_IN_A_BATCH = 64 << 10


@dataclasses.dataclass
class Batch:
    """Sources that the build compiles as one, or a source that it compiles alone."""
    sources: list[pathlib.Path]
    compiler: str
    flags: list[str]


def size_of(sources: list[pathlib.Path]) -> int:
    return sum(source.stat().st_size for source in sources)


def batches(build: pathlib.Path, files: list[str]) -> list[Batch]:
    """The build's batches, cut down to these files. A header stands for the source of its name."""
    wanted = {ROOT / re.sub(r"\.h$", ".cpp", name) for name in files}
    found = []
    for unit in json.loads((build / "compile_commands.json").read_text()):
        file = pathlib.Path(unit["file"])
        included = re.findall(r'#include "(.*)"', file.read_text()) if file.parent.name == "Unity" else [file]
        sources = [path for name in included if (path := pathlib.Path(name).resolve()) in wanted]
        wanted -= set(sources)
        compiler, *flags = shlex.split(unit["command"])
        parts = min(len(sources), math.ceil(size_of(sources) / BYTES_IN_A_BATCH))
        found += [Batch(sources[part::parts], compiler, flags[:flags.index("-o")]) for part in range(parts)]
    return found


@functools.cache
def hash_of_file(path: str) -> str:
    return hashlib.sha256(pathlib.Path(path).read_bytes()).hexdigest()


def fingerprint(batch: Batch) -> str:
    """Of all that its checks depend on: the tools, their settings, the flags and every included file."""
    rules = subprocess.run([batch.compiler, *batch.flags, "-M", *batch.sources],
                           capture_output=True, text=True).stdout
    included = [word for word in shlex.split(rules.replace("\\\n", "")) if not word.endswith(":")]
    inputs = [__file__, ROOT / ".clang-tidy",
              "/usr/bin/clang-tidy-19", batch.compiler, *batch.sources, *included]
    text = " ".join([*batch.flags, *(f"{path} {hash_of_file(str(path))}" for path in inputs)])
    return hashlib.sha256(text.replace(str(ROOT), "").encode()).hexdigest()


def clang_tidy(batch: Batch, scratch: pathlib.Path, number: int) -> Job:
    # The analyzer silently skips included sources, unless the including file has this name.
    unified = scratch / f"UnifiedSource{number}{batch.sources[0].suffix}"
    unified.write_text("".join(f'#include "{source}"  // NOLINT(bugprone-suspicious-include)\n'
                               for source in batch.sources))
    return Job("clang-tidy", ["clang-tidy-19", "--quiet", f"--config-file={ROOT}/.clang-tidy",
                              unified, "--", *batch.flags])


def jobs(files: list[str], scratch: pathlib.Path, build: pathlib.Path, one_in: int) -> list[Job]:
    """The largest batches come first, so that none is left to run alone at the end."""
    chosen = sorted(batches(build, files)[::one_in], reverse=True, key=lambda batch: size_of(batch.sources))
    with concurrent.futures.ThreadPoolExecutor() as pool:
        fingerprints = list(pool.map(fingerprint, chosen))
    PASSED.mkdir(parents=True, exist_ok=True)
    tidy = [dataclasses.replace(clang_tidy(batch, scratch, number), passed_mark=PASSED / fingerprints[number])
            for number, batch in enumerate(chosen)]
    # In a batch, a source may lean on its neighbour's includes, and break when a new file parts them.
    alone = [Job("compile-alone", [batch.compiler, *batch.flags, "-fsyntax-only", source],
                 passed_mark=PASSED / f"{name}-{source.name}")
             for batch, name in zip(chosen, fingerprints) for source in batch.sources]
    return tidy + alone
