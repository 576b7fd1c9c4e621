"""The history that test_transfers.py records, and its checker."""

from dataclasses import dataclass

ACCOUNT_COUNT = 16
RETRYABLE_CODES = {
    "OVERLOADED",
    "SQLITE_BUSY",
    "SQLITE_BUSY_SNAPSHOT",
    "STREAM_EXPIRED",
    "TRANSACTION_ABORTED",
    "UNAVAILABLE",
}


@dataclass
class Transfer:
    program: str
    transfer_id: int
    source: int
    target: int
    amount: int
    # The highest sequence number that any program had been told as this transfer began.
    min_sequence: int
    # The transaction's answers, as far as it got.
    source_balance: int | None = None
    sequence: int | None = None
    credited_row_count: int | None = None
    # "committed", or an error code.
    outcome: str = ""
    # Whether the server has acknowledged the COMMIT in a response that the program did not get.
    is_acknowledged_to_proxy: bool = False


@dataclass
class Read:
    """One statement, which follows the end of the transfer `transfer_id`."""

    program: str
    transfer_id: int
    min_sequence: int
    sequence: int
    is_transfer_applied: bool
    balances: list[int]


def check_history(
    transfers: list[Transfer], reads: list[Read], applied_ids: list[int], balances: list[int]
) -> None:
    """Replays the transfers in the tenant's order, `applied_ids`, and checks every answer.

    A transfer's sequence number is its position in that order, from 1.
    """
    transfers_by_id = {transfer.transfer_id: transfer for transfer in transfers}
    states = [[0] * ACCOUNT_COUNT]
    for sequence, transfer_id in enumerate(applied_ids, 1):
        transfer = transfers_by_id[transfer_id]
        assert transfer.outcome in ("committed", "OUTCOME_UNKNOWN"), f"applied: {transfer}"
        assert transfer.sequence == sequence, f"applied at {sequence}: {transfer}"
        state = states[-1].copy()
        state[transfer.source] -= transfer.amount
        state[transfer.target] += transfer.amount
        states.append(state)
    assert balances == states[-1], f"partial transaction: {balances}, expected {states[-1]}"

    applied = set(applied_ids)
    program_count = len({transfer.program for transfer in transfers})
    for transfer in transfers:
        if transfer.outcome == "committed" or transfer.is_acknowledged_to_proxy:
            assert transfer.transfer_id in applied, f"lost: {transfer}"
        elif transfer.outcome == "OUTCOME_UNKNOWN":
            assert transfer.credited_row_count is not None, f"unknown before COMMIT: {transfer}"
        else:
            assert transfer.outcome in RETRYABLE_CODES, f"unexpected error: {transfer}"
        assert transfer.credited_row_count in (None, 1), f"wrong row count: {transfer}"
        if transfer.sequence is not None:
            assert transfer.min_sequence < transfer.sequence <= len(states), f"stale: {transfer}"
            # The rowid of a transaction that did not commit may count one pending commit of each
            # other program, which a failover then lost. Its balance is that of a durable state.
            pending_count = 0 if transfer.transfer_id in applied else program_count - 1
            first_index = max(transfer.min_sequence, transfer.sequence - 1 - pending_count)
            expected = [state[transfer.source] for state in states[first_index : transfer.sequence]]
            assert transfer.source_balance in expected, f"wrong balance: {transfer}, {expected=}"

    for read in reads:
        assert read.min_sequence <= read.sequence < len(states), f"stale: {read}"
        assert read.balances == states[read.sequence], f"wrong balances: {read}"
        assert read.is_transfer_applied == (read.transfer_id in applied), f"unsettled: {read}"
