"""Answers a restore that refuses to choose among token keys, as its operator would."""
import re


def option_for(folder, refusal):
    """The words that choose the keys of the folder with this name; none if they are not offered."""
    offer = re.search(rf"(--token-keys) (\w+) +(?:.*/)?{re.escape(folder.name)},", refusal)
    return list(offer.groups()) if offer else []
