"""Lines with many units that make batches, and their orders over HTTP."""


def ask(plant, method, path, body=None):
    for copy in plant.lines[0].copies:
        status, answer = copy.call(method, path, body, timeout=8)
        if status not in (0, 503):
            break
    return status, answer
