"""Holds lines' files against the JSON Schema: schema.py SCHEMA FILE..."""

import json
import sys
import tomllib
from pathlib import Path

from jsonschema import Draft7Validator


def tables(value):
    """Every table but those whose keys are the file's own names."""
    if isinstance(value, dict):
        yield value
        value = [inner for key, inner in value.items() if key not in ("gains", "with")]
    if isinstance(value, list):
        for inner in value:
            yield from tables(inner)


schema = json.loads(Path(sys.argv[1]).read_text())
Draft7Validator.check_schema(schema)
validator = Draft7Validator(schema)

for path in sys.argv[2:]:
    line = tomllib.loads(Path(path).read_text())
    validator.validate(line)
    # Each key once, misspelt and then with a value of no use.
    for key, table in {key: table for table in tables(line) for key in table}.items():
        value = table.pop(key)
        for wrong in {f"{key}x": value}, {key: [[[]]]}:
            table.update(wrong)
            assert not validator.is_valid(line), f"{path} passed with {wrong}"
            del table[next(iter(wrong))]
        table[key] = value
    assert not validator.is_valid(line | {"takeover": "fense"})
    del line["unit"][0]["gateways"]
    assert not validator.is_valid(line)
