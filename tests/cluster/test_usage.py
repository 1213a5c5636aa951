"""Help, wrong usage and generated documents. None of it needs a cluster."""

import re
import shlex
from pathlib import Path

import pytest

from cluster import MILLPOND, run


def commands(words: tuple[str, ...] = ()) -> list[tuple[str, ...]]:
    """Every command and family of commands, found through completion."""
    if "Subcommands:" not in run(MILLPOND, *words, "--help").stdout:
        return [words]
    inner = run(MILLPOND, "complete", *(f"+{word}" for word in (*words, ""))).stdout.split()
    return [words] + [found for word in inner for found in commands((*words, word))]


def test_every_command_has_an_example_and_a_place_in_the_manual() -> None:
    manual = run(
        "groff",
        "-man",
        "-ww",
        "-Tascii",
        "-P-cbou",
        "-rLL=200n",
        input=run(MILLPOND, "manual").stdout,
    )
    assert manual.stderr == ""
    found = commands()
    assert ("disk", "attach") in found
    for words in found:
        text = run(MILLPOND, *words, "--help").stdout
        name = " ".join(("millpond", *words))
        assert name in manual.stdout
        if "Subcommands:" not in text:
            examples = re.findall(r"^  (millpond .*)", text, re.MULTILINE)
            assert examples and all(name in example for example in examples), name
            for flag in re.findall(r" (--[a-z-]+)", " ".join(examples)):
                assert flag in text.split("Examples:")[0], f"{name} has no {flag}"


@pytest.mark.parametrize(
    "line, complaint",
    [
        ("", "Subcommands"),
        ("disk", "create"),
        ("frobnicate", "unknown command 'frobnicate'"),
        ("disk frobnicate", "unknown command 'frobnicate'"),
        ("node frobnicate", "'frobnicate'"),
        ("disk create a", "--size"),
        ("disk create a --size 4X", "'4X' is not a size"),
        ("disk create a --size -1G", "'-1G' is not a size"),
        ("disk create a b --size 1G", "'b'"),
        ("disk rm a --frobnicate", "'--frobnicate'"),
        ("disk rm", "NAME"),
        ("clone a@b c --count 0", "'0' is not"),
        ("disk import a b --format zip", "zip"),
        ("dev up", "DIR"),
    ],
)
def test_wrong_usage_exits_2(line: str, complaint: str) -> None:
    result = run(MILLPOND, *shlex.split(line), status=2)
    assert result.stdout == "" and complaint in result.stderr


def test_the_configuration_is_found_and_its_mistakes_are_named(tmp_path: Path) -> None:
    file = tmp_path / "millpond.toml"
    environment = {"MILLPOND_CONFIG": str(tmp_path / "other.toml")}
    assert "other.toml" in run(MILLPOND, "status", status=1, env=environment).stderr
    file.write_text("[cluster]\ncopies = 2\ncoppies = 3\n")
    for words in (["--config", file, "disk", "ls"], ["disk", "ls", "--config", file]):
        assert f"{file}, line 3" in run(MILLPOND, *words, status=1, env=environment).stderr


@pytest.mark.parametrize(
    "line, expected",
    [
        ("disk at", ["attach"]),
        ("snapshot ", ["create", "ls", "rm", "create-each", "rm-each", "protect", "unprotect"]),
        ("--config x disk attach a --q", ["--qemu"]),
        ("dev up ", []),
        ("disk export a --format ", []),
    ],
)
def test_bash_completion(line: str, expected: list[str]) -> None:
    script = run(MILLPOND, "completion", "bash").stdout
    script += (
        'COMP_LINE="millpond $1" COMP_POINT=$((${#1} + 9)); _millpond "$0"; echo "${COMPREPLY[@]}"'
    )
    assert run("bash", "-c", script, MILLPOND, line).stdout.split() == expected
