"""The files of a record: one JSON object a line, with times in nanoseconds."""

import gzip
import json
import threading
import time

# CLOCK_MONOTONIC, which is also the clock of the gateways' logs.
now = time.monotonic_ns


class Journal:
    """One file of the record, which many threads may write."""

    def __init__(self, record, line, name):
        (record / line).mkdir(parents=True, exist_ok=True)
        self._file = gzip.open(record / line / f"{name}.jsonl.gz", "wt", compresslevel=1)
        self._lock = threading.Lock()

    def write(self, kind, **fields):
        text = json.dumps({"kind": kind, **fields}, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(text)

    def __enter__(self):
        return self

    def __exit__(self, error, *_):
        # The checker refuses a file without this mark: a record with a hole proves nothing.
        if error is None:
            self.write("complete")
        self._file.close()
