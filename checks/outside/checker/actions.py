"""One-shot actions: a valve opened twice cannot be taken back."""

from collections import defaultdict

from .racks import without_racks
from .record import MS
from .tally import promise


@promise("A1 An action runs at most once", "ids that ran and were asked for again")
def at_most_once(record, tally):
    for identity, (asks, runs) in by_id(record).items():
        tally.exercised += bool(runs) and any(ask.begun > runs[0].t and ask.code == 200 for ask in asks)
        tally.require(len(runs) <= 1, runs[-1].t if runs else 0, lambda: f"{identity} ran as {runs}")


@promise("A2 An action's answers match what ran", "final answers")
def answers_are_true(record, tally):
    for asks, runs in by_id(record).values():
        for run in runs:
            is_asked = any(ask.dose == dose(run) and ask.begun < run.t for ask in asks)
            tally.require(is_asked, run.t, lambda: f"nobody had asked for {run}")
        for ask in asks:
            matching = [run for run in runs if dose(run) == ask.dose]
            if ask.code == 409:
                holds = not matching
            elif ask.state in ("done", "cut"):
                holds = any(run.t < ask.ended for run in matching)
            elif ask.state in ("expired", "refused"):
                holds = not runs
            elif ask.state == "unknown":
                holds = all(run.t < ask.ended for run in runs)
            else:
                continue
            tally.exercised += 1
            tally.require(holds, ask.ended, lambda: f"{ask}, but what ran was {runs}")


@promise("A3 No action runs after its deadline", "ids that were left pending")
def deadlines_hold(record, tally):
    for asks, runs in by_id(record).values():
        tally.exercised += any(ask.state == "pending" for ask in asks)
        # The deadline is running by the time of the first answer, at the latest.
        answered = min((ask.ended for ask in asks if ask.code == 200), default=None)
        for run in runs if answered else ():
            tally.took(run.t - answered)
            deadline = answered + record.true_span(record.timing.action_deadline, run.gateway)
            tally.require(run.t <= deadline, run.t, lambda: f"{run}, saved by {answered}")


@promise("A4 No action is taken without a majority, even by a survivor", "ids that only a minority knew")
def actions_need_a_majority(record, tally):
    def could_be_saved(asks, by):
        return any(record.world.could_be_majority(record.world.could_save(ask.copy, ask.begun, by), ask.begun, by) for ask in asks if ask.begun < by)

    for identity, (asks, runs) in by_id(record).items():
        tally.exercised += any(ask.code and not could_be_saved(asks, ask.ended) for ask in asks)
        if taken := [run.t for run in runs] + [ask.ended for ask in asks if ask.code == 200]:
            tally.require(could_be_saved(asks, min(taken)), min(taken), lambda: f"{identity} was taken: {asks[0]}")


@promise("A5 An action ended as its client was told", "answers that told of an end", view=without_racks)
def ends_are_true(record, tally):
    ends = defaultdict(list)
    for entry in (entry for log in record.logs.values() for entry in log if entry.kind in ("action_done", "action_cut")):
        ends[entry.id].append(entry)
    for ask in record.all("action"):
        if ask.state == "cut":
            holds = any(end.kind == "action_cut" and end.ran_ms == ask.ran_ms and end.t < ask.ended for end in ends[ask.id])
        elif ask.state == "done" and not ask.running:
            holds = any(end.kind == "action_done" and end.ran_ms >= ask.dose["duration_ms"] and end.t < ask.ended for end in ends[ask.id])
        else:
            continue
        tally.exercised += 1
        tally.require(holds, ask.ended, lambda: f"{ask}, but the log shows {ends[ask.id]}")


@promise("A6 An action that was interrupted is not called done", "doses that a safe state or a restart interrupted", view=without_racks)
def interrupted_actions_are_cut(record, tally):
    """A5 takes the log's word for how a dose ended. This looks at what befell the gateway meanwhile."""
    stops = {gateway: [entry.t for entry in log if entry.kind == "safe_state"] + [c.ended for c in record.world.changes if gateway in c.down]
             for gateway, log in record.logs.items()}
    for asks, runs in by_id(record).values():
        for run in runs:
            # The gateway's clock may be 10% fast.
            stop = min((t for t in stops[run.gateway] if run.t < t < run.t + run.duration_ms * MS * 0.9), default=None)
            told = [ask for ask in asks if ask.state == "cut" or ask.state == "done" and not ask.running] if stop else []
            tally.exercised += bool(told)
            for ask in told:
                tally.require(ask.state == "cut" and ask.ran_ms * MS <= (stop - run.t) * 1.1 + MS, ask.ended, lambda: f"{ask}, but {run} was stopped at {stop}")


def by_id(record):
    ids = defaultdict(lambda: ([], []))
    for ask in record.all("action"):
        ids[ask.id][0].append(ask)
    for commands in record.commands.values():
        for command in commands:
            if command.kind == "action":
                ids[command.id][1].append(command)
    return ids


def dose(run):
    return {"actuator": run.actuator, "value": run.value, "duration_ms": run.duration_ms}
