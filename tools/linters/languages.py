"""The linters and type checkers of every language but C and C++."""
import collections
import json
import pathlib
import re
from collections.abc import Callable, Hashable, Iterator
from typing import TypeVar

from .job import HERE, ROOT, Job

EXEMPT = set(re.sub("#.*", "", (HERE / "exempt.txt").read_text()).split())
GO = pathlib.Path("/usr/lib/go-1.23/bin")
NPM = HERE / "node_modules/.bin"
# Tests paste these into a template. They do not compile alone, so only their layout is checked.
FRAGMENTS = ("tests/tenant/additions/", "sdk/go/overlay/_std/")

Key = TypeVar("Key", bound=Hashable)


def grouped(files: list[str], key: Callable[[str], Key]) -> dict[Key, list[str]]:
    groups = collections.defaultdict(list)
    for name in files:
        groups[key(name)].append(name)
    return groups


def scripts(files: list[str], suffix: str, interpreter: bytes) -> list[str]:
    def has_interpreter(name: str) -> bool:
        with open(ROOT / name, "rb") as file:
            return bool(re.match(rb"#!.*\b" + interpreter + rb"\b", file.readline()))
    return [name for name in files if name.endswith(suffix) or has_interpreter(name)]


def not_exempt(files: list[str], *suffixes: str) -> list[str]:
    return [name for name in files if name.endswith(suffixes) and name not in EXEMPT]


def needs_types(name: str) -> bool:
    return name not in EXEMPT and not name.startswith("tests/")


def folder_with(manifest: str, name: str) -> pathlib.Path | None:
    return next((ROOT / folder for folder in pathlib.Path(name).parents
                 if (ROOT / folder / manifest).exists()), None)


def shell(files: list[str]) -> Iterator[Job]:
    if names := scripts(files, ".sh", rb"(ba)?sh"):
        yield Job("shellcheck", ["shellcheck", "--format=gcc", *names])


def python(files: list[str]) -> Iterator[Job]:
    names = scripts(files, ".py", rb"python3?")
    # One run for each suite, such as tests/cluster, since their modules' names overlap.
    for suite in grouped(names, lambda name: pathlib.Path(name).parent.parts[:2]).values():
        yield Job("pylint", ["pylint", *suite])
    for name in filter(needs_types, names):
        yield Job("mypy", ["mypy", "--cache-dir=/dev/null", name])


def javascript(files: list[str], scratch: pathlib.Path) -> Iterator[Job]:
    names = not_exempt(files, ".js", ".mjs", ".cjs")
    if names:
        yield Job("eslint", [NPM / "eslint", "--max-warnings=0",
                             "--config", HERE / "eslint.config.mjs", *names])
    if typed := list(filter(needs_types, names + not_exempt(files, ".ts"))):
        project = scratch / "tsconfig.json"
        project.write_text(json.dumps({
            "extends": f"{HERE}/tsconfig.json",
            "files": [f"{HERE}/other_packages.d.ts", *(f"{ROOT}/{name}" for name in typed)]}))
        yield Job("tsc", [NPM / "tsc", "--project", project], only=typed)


def go(files: list[str], scratch: pathlib.Path) -> Iterator[Job]:
    names = not_exempt(files, ".go")
    if names:
        yield Job("gofmt", ["sh", "-c", '! "$0" -d "$@" 2>&1 | grep ""', GO / "gofmt", *names])
    for number, name in enumerate(name for name in names if not name.startswith(FRAGMENTS)):
        path, module = ROOT / name, folder_with("go.mod", name)
        if not module:
            yield Job("go vet", [GO / "go", "vet", path])
            continue
        # A template looks for the SDK where `tercet new` puts it. A workspace overrides that.
        workspace = scratch / f"{number}.work"
        sdk = ROOT / "sdk/go"
        workspace.write_text(f'go 1.23\nuse "{module}"\n' +
                             (f'replace tercet => "{sdk}"\n' if module != sdk else ""))
        constraint = "".join(re.findall(r"^//go:build(.*)", path.read_text(), re.MULTILINE))
        tags = ",".join(re.findall(r"(?<![!\w])\w+", constraint))
        target = {} if "!wasip1" in constraint else {"GOOS": "wasip1", "GOARCH": "wasm"}
        yield Job("go vet", [GO / "go", "vet", f"-tags={tags}", "."], path.parent,
                  {"GOWORK": str(workspace), "GOTOOLCHAIN": "local", **target}, only=[name])


def crate_root(name: str) -> pathlib.Path:
    crate = folder_with("Cargo.toml", name)
    if not crate or not (ROOT / name).is_relative_to(crate / "src"):
        return ROOT / name
    return crate / "src/lib.rs" if (crate / "src/lib.rs").exists() else crate / "src/main.rs"


def borrowed_crates(name: str) -> str:
    """The lines of this file's manifest that name its dependencies, other than the SDK."""
    crate = folder_with("Cargo.toml", name)
    manifest = (crate / "Cargo.toml").read_text() if crate else ""
    section = manifest.partition("[dependencies]")[2].partition("\n[")[0]
    return re.sub(r"(?m)^tercet .*", "", section)


def rust(files: list[str], scratch: pathlib.Path) -> Iterator[Job]:
    names = not_exempt(files, ".rs")
    for name in names:
        # Given a path, rustfmt would also check every module that the file declares.
        yield Job("rustfmt", ["sh", "-c", '/usr/bin/rustfmt <"$0" | diff -u "$0" -', name])
    whole = [name for name in names if not name.startswith(FRAGMENTS)]
    for number, (root, members) in enumerate(grouped(whole, crate_root).items()):
        # Loose files have no manifest, and a template's names an SDK that is not there yet.
        crate = scratch / f"crate{number}"
        crate.mkdir()
        kind = "[[bin]]" if "fn main" in root.read_text() else "[lib]"
        (crate / "Cargo.toml").write_text(f"""
            package = {{ name = "linted", version = "0.0.0", edition = "2021" }}
            {kind}
            name = "linted"
            path = "{root}"
            [dependencies]
            {borrowed_crates(members[0])}
            tercet = {{ path = "{ROOT}/sdk/rust" }}""")
        (crate / ".cargo").mkdir()
        (crate / ".cargo/config.toml").write_text("""
            source.crates-io.replace-with = "debian"
            source.debian.directory = "/usr/share/cargo/registry"\n""")
        yield Job("clippy", ["/usr/bin/cargo-clippy", "clippy", "--offline", "--quiet",
                             "--target=wasm32-wasi", "--message-format=short", "--", "-Dwarnings"],
                  crate, {"PATH": "/usr/bin"}, only=members)


def jobs(files: list[str], scratch: pathlib.Path) -> list[Job]:
    return [*python(files), *rust(files, scratch), *go(files, scratch),
            *javascript(files, scratch), *shell(files)]
