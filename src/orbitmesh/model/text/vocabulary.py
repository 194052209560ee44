"""The stand-in's words, topics and prompts."""

from functools import cache
from importlib.resources import files
from random import Random

TOPIC_COUNT = 8
# The most frequent words belong to no topic. The following words are assigned to the topics in turn.
COMMON_WORD_COUNT = 200
REPLY_WORD_COUNT = 16_000
COMMON_WORD_SHARE = 0.3


@cache
def load_words() -> tuple[str, ...]:
    """Return lowercase English words, the most frequent first. data/NOTICE names their source."""
    return tuple((files("orbitmesh.model") / "data" / "words.txt").read_text(encoding="ascii").split())


def get_topic_ranks(topic: int) -> range:
    """Return the indexes in load_words() of the topic's words."""
    return range(COMMON_WORD_COUNT + topic % TOPIC_COUNT, REPLY_WORD_COUNT, TOPIC_COUNT)


def draw_word_ranks(topic: int, word_count: int, random: Random) -> list[int]:
    common_ranks, topic_ranks = range(COMMON_WORD_COUNT), get_topic_ranks(topic)
    return [
        random.choice(common_ranks if random.random() < COMMON_WORD_SHARE else topic_ranks)
        for _ in range(word_count)
    ]


def create_prompt(topic: int, token_count: int, random: Random) -> str:
    """Return random words on the topic, which the stand-in encodes to exactly token_count tokens."""
    words = load_words()
    return "".join(f" {words[rank]}" for rank in draw_word_ranks(topic, token_count, random))
