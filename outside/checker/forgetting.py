"""The one way in which the documents let an epoch fall: all who knew of a token are absent, or have forgotten it."""


def is_beyond_remembering(record, command):
    """Whether the gateway lost its data and its log under a token, and was then let go by those who knew no better."""
    grant = next((g for g in reversed(record.all("grant")) if g.epoch and g.begun < command.t), None)
    if not grant or command.epoch >= grant.epoch:
        return False
    gateway, started = command.gateway, record.world.started(command.gateway, command.t)
    spoiled = [disk for disk in record.all("disk") if grant.begun < disk.t < command.t]
    forgetful = {disk.node: disk for disk in spoiled if disk.node in record.copies or disk.log != "kept"}
    if gateway not in forgetful:
        return False
    let_go = next(c.t for c in record.commands[gateway] if c.t > started)
    has_majority_driven = any(c.epoch > grant.epoch and c.t < let_go for commands in record.commands.values() for c in commands)
    heard = {node for node in record.copies + record.gateways
             if node != gateway and record.world.could_ask(gateway, node, started, let_go)}
    knowing = {grant.survivor, *record.gateways} - set(grant.isolated) - set(forgetful)
    trusts_itself = len(record.gateways) <= 2 and forgetful[gateway].how == "old"
    was_vouched_for = bool(heard & set(record.gateways)) or heard >= set(record.copies) or trusts_itself
    return was_vouched_for and not heard & knowing and not has_majority_driven
