"""The parts of the release check, and how they are run and reported."""

import shlex
import subprocess
import time
from collections import namedtuple

# Enough for any part's verdict and its table, but for the removed rules', which is in its log.
REPORTED_LINES = 30

Outcome = namedtuple("Outcome", "name command has_passed seconds ending")


def parts(is_quick, profile, seed, directory):
    """Each part's command, for a shell in the repository's root."""
    def size(full, quick):
        return quick if is_quick else full

    records = shlex.quote(str(directory))
    build = f"cargo build --quiet --locked --profile {profile} --bin baton"
    baton = f'"${{CARGO_TARGET_DIR:-target}}"/{"debug" if profile == "dev" else profile}/baton'
    return {
        "tests": size(".ci/run", "cargo test --quiet --locked -p baton-control && python3 -B -m unittest discover -s scripts"),
        "seeds": f"scripts/simulate --seeds {size(100_000, 100)}",
        "drill": f"{build} && {baton} drill random --lines {size(60, 2)} --copies mixed --duration {size('30m', '20s')} --seed {seed} --dir {records}/drill",
        "outside": f"{build} && checks/outside/run --baton {baton} --lines {size(6, 1)} --duration {size('10m', '20s')} --seed {seed} --dir {records}/outside",
        "outside-pairs": f"{build} && checks/outside/run --baton {baton} --paired --lines {size(6, 1)} --duration {size('10m', '60s')} --seed {seed} --dir {records}/outside-pairs",
        "outside-kettles": f"{build} && checks/outside/run --baton {baton} --kettles --lines {size(6, 1)} --duration {size('10m', '60s')} --seed {seed} --dir {records}/outside-kettles",
        "upgrade": "scripts/build-next-release && scripts/check-upgrade",
        "models": size("cargo run --quiet --locked --release -p baton-modelcheck --example largest",
                       "cargo test --quiet --locked -p baton-modelcheck without_the_ceiling"),
        "removed-rules": size("scripts/remove-rules", "scripts/remove-rules epoch-check --seeds 50 --jobs 1"),
        "fuzzers": size("scripts/fuzz 1800", "scripts/fuzz 5 point_messages"),
    }


def run(name, command, root, directory):
    log, began = directory / f"{name}.log", time.monotonic()
    with log.open("w") as output:
        status = subprocess.run(command, shell=True, cwd=root, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
    ending = "\n".join(log.read_text(errors="replace").splitlines()[-REPORTED_LINES:])
    return Outcome(name, command, status == 0, round(time.monotonic() - began), ending)


def verdict(outcome):
    return "passed" if outcome.has_passed else "FAILED"


def report(heading, names, outcomes):
    failed = [outcome.name for outcome in outcomes if not outcome.has_passed]
    waiting = names[len(outcomes):]
    findings = [f"{words}: {', '.join(some)}." for words, some in (("FAILED", failed), ("Not finished", waiting)) if some]
    lines = [heading, "", f"**{' '.join(findings) or 'Passed: ' + ', '.join(names) + '.'}**", "", "| Part | Verdict | Seconds |", "|---|---|---|"]
    lines += [f"| {outcome.name} | {verdict(outcome)} | {outcome.seconds:,} |" for outcome in outcomes]
    for outcome in outcomes:
        lines += ["", f"## {outcome.name}: {verdict(outcome)}", "", "```", f"$ {outcome.command}", outcome.ending, "```"]
    return "\n".join(lines) + "\n"


def check(heading, commands, root, directory):
    """Runs every part, keeps the report up to date meanwhile, and returns the exit status."""
    outcomes = []
    for name, command in commands.items():
        print(f"{name}: ", end="", flush=True)
        outcomes.append(outcome := run(name, command, root, directory))
        print(f"{verdict(outcome)} in {outcome.seconds:,} s", *([] if outcome.has_passed else [outcome.ending]), sep="\n", flush=True)
        (directory / "REPORT.md").write_text(report(heading, list(commands), outcomes))
    print(f"The report is {directory / 'REPORT.md'}")
    return 0 if all(outcome.has_passed for outcome in outcomes) else 1
