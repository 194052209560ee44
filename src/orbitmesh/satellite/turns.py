"""The head stage's choice of the member that computes a run's next pass in an `alternate` plan."""

from collections.abc import Iterable

from orbitmesh.satellite.state import Run


def choose_turn(run: Run, previous_turn: int, runs: Iterable[Run]) -> int:
    """Keep previous_turn unless fewer of the lane's other runs have the opposite one.

    Runs with the same turn pass the same boards in a fixed order, so their passes stay apart. Turns that
    change with every pass make them queue for whole stages at random (journal/turns.md).
    """
    turn = previous_turn % 2
    other_turns = [other_run.turn for other_run in runs if other_run is not run]
    return 1 - turn if other_turns.count(1 - turn) < other_turns.count(turn) else turn
