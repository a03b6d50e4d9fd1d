"""Honest apps that pause for minutes: one with blocks of the size limit, and idle ones."""

from .records import get_time_ms, sleep_until
from .writer import Writer

FIRST_LARGE_BLOCK_OFFSET_MS = 30_000
LARGE_BLOCK_PERIOD_MS = 150_000
# The last two follow the amendments that shorten the retention, in parts 0 and 1.
IDLE_START_OFFSETS_MS = (0, 30_000, 500_000)
IDLE_BLOCK_COUNT = 2
IDLE_READ_PERIOD_MS = 10_000
# From an idle app's return to the end of the load.
IDLE_END_MARGIN_MS = 20_000


def post_large_blocks(writer: Writer) -> None:
    """Reads each block at once too."""
    start_ms = writer.start_ms + FIRST_LARGE_BLOCK_OFFSET_MS
    for sequence, due_ms in enumerate(range(start_ms, writer.end_ms, LARGE_BLOCK_PERIOD_MS)):
        sleep_until(due_ms)
        if not writer.retry_block(*writer.create_unique_block("large_post", sequence)):
            return
        writer.reader.read_block(writer.app_id, sequence)


def post_around_idle_period(writer: Writer, position: int) -> None:
    """Posts, lets its head expire, and continues at the end of the load.

    Only the apps at odd positions are read meanwhile, since a read might refresh a validator.
    """
    return_ms = writer.end_ms - IDLE_END_MARGIN_MS
    offset_ms = min(IDLE_START_OFFSETS_MS[position // 2], (return_ms - writer.start_ms) // 2)
    sleep_until(writer.start_ms + offset_ms)
    state_root = ""
    for sequence in range(2 * IDLE_BLOCK_COUNT):
        if sequence == IDLE_BLOCK_COUNT:
            while position % 2 and get_time_ms() < return_ms:
                writer.reader.read_head(writer.app_id)
                writer.reader.read_block(writer.app_id, sequence - 1)
                sleep_until(min(return_ms, get_time_ms() + IDLE_READ_PERIOD_MS))
            sleep_until(return_ms)
            writer.send_block(*writer.create_unique_block("idle_rival_post", position % 2))
        call, block = writer.create_unique_block("idle_post", sequence, state_root)
        if not writer.retry_block(call, block):
            return
        state_root = call.state_root
