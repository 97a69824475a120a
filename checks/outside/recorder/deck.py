"""Which episodes are played, and how often. Each begins with a whole line, and is followed by a recovery.

A seed repeats the draws, but not the machine's timing or who wins an election.
"""

from . import change_episodes, control_episodes, episodes, pair_episodes, token_episodes, waiting_episodes

DECK = {
    episodes.holder_fails: 5, episodes.storm: 2, episodes.bad_disks: 2, episodes.blackout: 1,
    episodes.second_holder_fails: 1, episodes.lone_witness: 1, episodes.flapping: 1, episodes.maintenance: 1,
    episodes.one_plane: 1, episodes.full_disks: 1, episodes.gateways_fail: 1, episodes.old_image_after_blackout: 1,
    waiting_episodes.holder_keeps_gateways: 3, waiting_episodes.gateway_fails_near_holder: 3,
    control_episodes.recipe_in_flight: 3, control_episodes.gateway_cut_off: 2, control_episodes.old_readings_wait: 1,
    control_episodes.trip_left_behind: 1, control_episodes.state_is_lost: 1, control_episodes.handovers: 1,
    token_episodes.no_majority: 2, token_episodes.harm_under_token: 1, token_episodes.blackout_under_token: 1,
    token_episodes.forgotten_token: 1, token_episodes.unheard_gateway: 1, token_episodes.late_token: 1,
    token_episodes.most_disks_lost: 1, token_episodes.survivor_restarts: 1, token_episodes.survivor_catches_up: 1,
    token_episodes.survivor_rolled_back: 1, token_episodes.survivor_renewed: 1,
}
CHANGES = {
    change_episodes.calm_apply: 3, change_episodes.apply_under_fire: 9, change_episodes.two_engineers: 4,
    change_episodes.engineer_dies: 3, change_episodes.sleeper: 5, change_episodes.copies_change: 12,
}
PAIRS = {
    pair_episodes.writer_fails: 14, pair_episodes.planned_switches: 5, pair_episodes.machine_fails: 10,
    pair_episodes.both_partners_fail: 5, pair_episodes.holder_fails_in_a_switch: 6,
}
NETWORKS = {pair_episodes.network_fails: 10}
# These are aimed at faults that were found by chance, and are played only when they are named.
AIMED = {pair_episodes.writer_oversleeps: 5, pair_episodes.short_blackout: 5, pair_episodes.holder_keeps_writers: 10}
NAMES = [episode.__name__ for episode in DECK | CHANGES | PAIRS | NETWORKS]
ALL_NAMES = NAMES + [episode.__name__ for episode in AIMED]


def deal(chance, names, line):
    """Episodes without end, from a shuffled deck, so that a short run still meets most kinds."""
    cards = dict(DECK)
    cards |= CHANGES if len(line.candidates) > len(line.copies) else {}
    cards |= PAIRS | AIMED if line.pairs else {}
    cards |= NETWORKS if len(line.nodes[line.holder].get("addresses", ())) > 1 else {}
    deck = [episode for episode, count in cards.items() if episode.__name__ in names for _ in range(count)]
    while True:
        yield from chance.sample(deck, len(deck))
