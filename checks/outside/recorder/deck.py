"""Which episodes are played, and how often. Each begins with a whole line, and is followed by a recovery.

A seed repeats the draws, but not the machine's timing or who wins an election.
"""

from . import control_episodes, episodes, past_bug_episodes, token_episodes, waiting_episodes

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
PAST_BUGS = dict.fromkeys([
    past_bug_episodes.stale_survivors_token_ends, past_bug_episodes.survivor_restarts_beside_a_dead_copy,
    past_bug_episodes.copies_return_after_a_gateway_died, past_bug_episodes.majority_returns_after_the_survivor_died,
    past_bug_episodes.gateways_die_at_their_first_command,
], 1)
NAMES = [episode.__name__ for episode in DECK | PAST_BUGS]
SHORT_RUN_S = 60


def usual_names(duration_s):
    """A short run, such as CI's, has no time for the stories of past bugs. It keeps its draws when one is added."""
    return [episode.__name__ for episode in DECK] if duration_s < SHORT_RUN_S else NAMES


def deal(chance, names):
    """Episodes without end, from a shuffled deck, so that a short run still meets most kinds."""
    deck = [episode for episode, count in (DECK | PAST_BUGS).items() if episode.__name__ in names for _ in range(count)]
    while True:
        yield from chance.sample(deck, len(deck))
