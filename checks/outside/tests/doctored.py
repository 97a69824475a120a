"""Ways to doctor the sound record, each with the check that must then fail."""

from checker.record import MS

from .sound import EVERY_LINK, TOKEN, cycle, dose, emptied, hold, read, rejected, status, watch, write

LAST_KNOWN = [None, None, "stale", {"last_known": 1}]


def add(file, *entries):
    return lambda files: files[file].extend(entries)


def edit(file, kind, ms, /, **fields):
    def doctor(files):
        next(e for e in files[file] if e["kind"] == kind and e.get("t", e.get("begun")) == ms * MS).update(fields)
    return doctor


def drop(file, first_ms, last_ms):
    def doctor(files):
        files[file] = [entry for entry in files[file] if not first_ms * MS <= entry["t"] <= last_ms * MS]
    return doctor


def both(*doctors):
    return lambda files: [doctor(files) for doctor in doctors]


def terminated(begun_ms, ended_ms):
    return edit("faults", "change", 5000, deed="terminate", begun=begun_ms * MS, ended=ended_ms * MS)


def settled(**points):
    return edit("clients", "read", 24_000, points=read(24_000, "a", 2, "v2", settled=True)["points"] | points)


DOCTORED = [
    ("O1", "an old epoch is obeyed", add("gateway-g1", cycle(5650, 1, "a"))),
    ("O1", "an old epoch holds the outputs", add("gateway-g1", hold(5650, 1, "a"))),
    ("O1", "a cycle is replayed", edit("gateway-g1", "cycle", 3100, cycle=3000)),
    ("O2", "two copies share an epoch", edit("gateway-g2", "cycle", 6000, holder="c")),
    ("O3", "one gateway has moved on while another has not", add("gateway-g2", cycle(4850, 2, "b"))),
    ("O4", "a window is never closed", drop("gateway-g1", 5000, 5000)),
    ("O4", "a fenced epoch is obeyed", add("gateway-g1", cycle(5100, 1, "a"))),
    ("O5", "a cut-off holder outlives its lease", add("gateway-g1", cycle(11_510, 2, "b"))),
    ("O5", "or holds the outputs after it", add("gateway-g1", hold(11_510, 2, "b"))),
    ("O5", "a dead holder's command comes late", add("gateway-g1", cycle(6510, 1, "a"))),
    ("O5", "a holder drives with only its points connected", edit("faults", "change", 8000, cut_leases=EVERY_LINK)),
    ("O6", "a token outlives its time", add("gateway-g1", cycle(17_300, TOKEN, "b"))),
    ("O7", "a grant claims a gateway that it lacks", drop("gateway-g2", 15_000, 15_500)),
    ("O7", "a grant fails though it is needed", edit("faults", "grant", 14_900, epoch=None)),
    ("O7", "a grant works though a gateway is down", edit("faults", "change", 10_000, down=["g1"])),
    ("O8", "an input is stale", edit("gateway-g1", "cycle", 3100, input_age_ms=501)),
    ("O9", "a cut-off holder goes on sending", add("gateway-g1", rejected(11_700, 2, "b"))),
    ("O9", "and is not hidden by the summing", add("gateway-g2", rejected(12_400, 2, "b"), rejected(13_400, 2, "b"))),
    ("O9", "a survivor goes on sending", add("gateway-g1", rejected(17_400, TOKEN, "b"))),
    ("O10", "a late token is taken", edit("faults", "late_token", 18_000, code=0)),
    ("O11", "a gateway that was not fenced obeys too long", edit("gateway-g2", "cycle", 4900, t=5500 * MS + 1)),
    ("T1", "a deaf gateway holds up the others", both(edit("faults", "change", 20_000, cut=[(copy, "g1") for copy in "abc"]),
                                                      drop("gateway-g2", 21_000, 23_000))),
    ("T1", "output waits for the points", both(edit("faults", "change", 20_000, cut_points=EVERY_LINK),
                                               drop("gateway-g2", 21_000, 23_000))),
    ("T1", "a takeover needs 2.1 s", drop("gateway-g1", 5500, 7000)),
    ("T1", "a successor only holds the outputs for 2.1 s", both(drop("gateway-g1", 5500, 7000),
                                                                add("gateway-g1", *(hold(ms, 2, "b") for ms in range(5500, 7000, 100))))),
    ("T1", "output never comes back", drop("gateway-g2", 21_000, 25_000)),
    ("T2", "outputs hold for ever", drop("gateway-g1", 13_950, 13_950)),
    ("T3", "a refusal is late", edit("clients", "write", 12_000, ended=14_001 * MS)),
    ("T3", "a write gets no answer", edit("clients", "write", 12_000, code=None)),
    ("T4", "the line is stuck", edit("faults", "recovery", 20_000, whole=False)),
    ("T4", "a node crashes", add("faults", {"kind": "exit", "t": 0, "node": "c", "code": 101})),
    ("T5", "two of three save nothing", edit("clients", "write", 6000, code=503)),
    ("T6", "a handover names a copy that does not drive", edit("faults", "handover", 21_100, copy="a")),
    ("T6", "a holder exits with the line in its hands", terminated(5000, 5001)),
    ("T6", "a holder is slow to exit", terminated(2000, 5600)),
    ("P1", "a copy serves too early", add("clients", read(8900, "a", 1, "v1"))),
    ("P1", "a write saved during the catch-up is missed", add("clients", write(8050, "b", ["P"], 8, "v8"))),
    ("P2", "a read goes backward", add("clients", read(9200, "a", 1, "v1"))),
    ("P2", "a sensor goes backward over a restart", edit("clients", "read", 9100, points={"sensor": [1, "000001", "good"]})),
    ("P2", "a running copy falls back on a last known reading", add("clients", read(9200, "a", 2, "v2") | {"points": {"sensor": LAST_KNOWN}})),
    ("P2", "an old value comes without its version", add("clients", read(8900, "a", 2, "v2") | {"points": {"sensor": [0, None, "good"]}})),
    ("P3", "a later write is ordered first", add("clients", write(7000, "c", ["P"], 4, "v15"))),
    ("P3", "a saved write is ordered before a survivor's", add("clients", write(22_000, "c", ["R"], 31, "v25"))),
    ("P3", "a survivor's write is ordered before what it showed", add("clients", write(16_200, "b", ["P"], 31, "v15", code=202))),
    ("P3", "a survivor's write is ordered before its last", add("clients", write(16_200, "b", ["R"], 31, "v25", code=202))),
    ("P3", "a survivor's write is ordered before one that it saved", add("clients", write(9500, "b", ["R"], 29, "v4"))),
    ("P4", "half a batch shows", edit("clients", "read", 9100, points={"P": [2, "v2", "good"], "Q": [1, "v1", "good"]})),
    ("P5", "a refused write shows", add("clients", read(3500, "c", 9, "v9"))),
    ("P5", "a write shows though nothing was to change", edit("clients", "write", 3100, code=503, answer={"detail": "nothing has changed"})),
    ("P5", "a value shows before it is written", add("clients", read(3500, "c", 2, "v2"))),
    ("P5", "a bad batch is taken", edit("clients", "write", 3300, code=202)),
    ("P6", "copies differ", add("clients", read(24_000, "c", 3, "v3", settled=True))),
    ("P6", "all copies lose a saved write", add("clients", write(22_000, "c", ["P", "Q"], 5, "v5"))),
    ("P7", "a lone copy says saved", add("clients", write(13_000, "c", ["P"], 6, "v6"))),
    ("P7", "full disks acknowledge", edit("faults", "change", 5000, full=["c"])),
    ("P7", "writes are saved with only the leases connected", edit("faults", "change", 5000, cut_points=EVERY_LINK)),
    ("P9", "a lone copy shows its own write", add("clients", read(12_600, "b", 3, "v3", quality="stale"))),
    ("T7", "a gateway waits too long after a token", drop("gateway-g2", 21_000, 22_050)),
    ("P1", "a survivor goes back to serving without a saved write", add("clients", status(16_500, "b", "survivor"), read(18_000, "b", 1, "v1"))),
    ("P10", "a survivor's write is dropped", settled(R=[50, "0", "good"])),
    ("P10", "a copy without a token acts as a survivor", edit("clients", "write", 16_000, copy="c")),
    ("P11", "a sensor stands still at one copy", settled(sensor=[1, "009100", "good"])),
    ("P11", "a sensor stays stale", settled(sensor=[1, "024000", "stale"])),
    ("P12", "a copy serves without a sensor", edit("clients", "read", 9100, points={"sensor": [None, None, "bad"]})),
    ("S1", "a cut-off copy calls its values good", add("clients", read(12_000, "c", 2, "v2"))),
    ("S1", "a survivor does", add("clients", read(9500, "b", 2, "v2", state="survivor"))),
    ("S1", "a provisional copy does", both(edit("faults", "change", 8000, down=["c"]),
                                           edit("faults", "change", 5000, down=["a", "c"]),
                                           add("clients", read(8500, "a", 2, "v2", state="provisional")))),
    ("S1", "a dead gateway's sensor is good", edit("faults", "change", 20_000, down=["g1", "g2"])),
    ("S2", "two empty disks make a majority", add("faults", emptied(7000, "c"))),
    ("S2", "a file cut short passes for sound", add("faults", emptied(7000, "c") | {"how": "truncated"})),
    ("S3", "a copy waits without a word", edit("clients", "status", 8200, reasons=0)),
    ("S3", "a strict line goes on", both(lambda files: files["faults"][0].update(restart="strict"),
                                         add("clients", status(8500, "a", "provisional", reasons=1)))),
    ("S3", "so does a survivor that has served again", both(lambda files: files["faults"][0].update(restart="strict"),
                                                            add("clients", status(24_950, "b", "provisional", reasons=1)))),
    ("W1", "a watch goes backward", add("clients", watch(6500, P=(1, "v1"), Q=(1, "v1")))),
    ("W1", "by way of no version", add("clients", watch(6300) | {"points": {"P": LAST_KNOWN, "Q": LAST_KNOWN}}, watch(6500, P=(1, "v1"), Q=(1, "v1")))),
    ("W1", "a running copy falls back to what it last knew", add("clients", watch(6300) | {"points": {"P": LAST_KNOWN, "Q": LAST_KNOWN}})),
    ("W1", "and does so in a new stream", add("clients", watch(6300) | {"points": {"P": LAST_KNOWN, "Q": LAST_KNOWN}, "stream": 1})),
    ("W1", "a watch goes backward in a new stream", add("clients", watch(6500, P=(1, "v1"), Q=(1, "v1")) | {"stream": 1})),
    ("W1", "a watch shows half a batch", add("clients", watch(6500, P=(4, "v4")))),
    ("W2", "a watch falls silent", add("clients", watch(8200))),
    ("P8", "a copy takes a write while catching up", add("clients", write(8150, "a", ["P"], 7, "v7"))),
    ("A1", "a dose runs twice", add("gateway-g2", dose(3750))),
    ("A2", "a dose that is done never ran", drop("gateway-g1", 3550, 3550)),
    ("A2", "a dose that expired ran", edit("clients", "action", 3600, state="expired")),
    ("A3", "a dose runs late", edit("gateway-g1", "action", 3550, t=8500 * MS)),
    ("A4", "a survivor takes a dose", edit("clients", "action", 16_100, code=200, state="pending")),
    ("A5", "a dose that was cut is called done", edit("gateway-g1", "action_done", 3570, kind="action_cut", ran_ms=9)),
    ("A5", "a dose is called done before it is", edit("gateway-g1", "action_done", 3570, t=4000 * MS)),
    ("A5", "a whole dose is called cut", edit("clients", "action", 3600, state="cut", ran_ms=9)),
    ("A6", "the log and the answer both call a dose done that the safe state ended", both(
        edit("clients", "action", 14_000, state="done", running=False), edit("gateway-g2", "action_cut", 13_950, kind="action_done", ran_ms=9000))),
    ("A6", "a cut dose is said to have run for longer than it could", edit("clients", "action", 14_000, ran_ms=8000)),
    ("P13", "half of a dead holder's recipe shows", edit("clients", "read", 9100, points={"P": [1.5, "v15", "good"], "Q": [1, "v1", "good"]})),
]
