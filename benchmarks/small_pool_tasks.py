"""Two generated chat tasks with exact answers. A model wrote their phrases and labels."""

import argparse
import json
import random
from pathlib import Path

ROUTES = {
    "finch": (
        "I was charged twice for {}|the invoice for {} is wrong|my card was declined for {}"
        "|why did the price of {} go up|I need a receipt for {}|there is an odd fee on {}"
    ),
    "heron": (
        "{} has not arrived|where is the parcel with {}|{} went to the wrong address"
        "|the courier lost {}|tracking for {} shows nothing|when will you ship {}"
    ),
    "otter": (
        "I want to send {} back|can I get a refund for {}|I changed my mind about {}"
        "|please exchange {}|I need a return label for {}|take {} back, I dislike it"
    ),
    "maple": (
        "{} stopped working|{} makes a strange noise|{} will not turn on"
        "|{} gets very hot|a part of {} broke off|{} shuts down by itself"
    ),
    "cedar": (
        "I cannot log in to manage {}|I forgot the password for {}|my account for {} is locked"
        "|change the email linked to {}|the login code for {} fails|someone hacked my profile on {}"
    ),
    "amber": (
        "how do I set up {}|is there a manual for {}|how do I clean {}"
        "|which settings suit {}|explain the buttons on {}|can I pair {} with my phone"
    ),
    "slate": (
        "is {} in stock|do you offer a discount on {}|can we buy fifty of {}"
        "|does {} come in blue|send me a quote for {}|is a newer version of {} on sale"
    ),
    "coral": (
        "your agent was rude about {}|nobody answers my calls about {}|I will sue you over {}"
        "|let me speak to a manager about {}|your ad for {} lied|I waited hours for help with {}"
    ),
}
PRODUCTS = "kettle printer router camera speaker heater monitor blender scanner drone watch fan"
OPENINGS = ("", "Hi, ", "Hello, ", "Urgent: ", "Sorry, ", "Good morning, ", "Help, ", "Hey, ")
CLOSINGS = (".", "!", ". Thanks.", ". Please reply.", ". Regards.", "...")

ROOMS = {
    "kitchen": "R1", "bedroom": "R2", "garage": "R3", "office": "R4", "hallway": "R5", "attic": "R6"
}  # fmt: skip
DEVICES = {
    "lamp": "light", "lights": "light", "heater": "heat", "radiator": "heat",
    "fan": "air", "ventilation": "air", "radio": "audio", "music": "audio",
}  # fmt: skip
ACTIONS = {
    "switch on": "on", "start": "on", "switch off": "off", "stop": "off",
    "turn up": "more", "boost": "more", "turn down": "less", "reduce": "less",
}  # fmt: skip
COMMANDS = (
    "{action} the {room} {device} at {time}",
    "at {time}, {action} the {device} in the {room}",
    "please {action} the {device} in the {room} at {time}",
    "in the {room}, {action} the {device} at {time}",
)


def generate_ticket(rng):
    queue = rng.choice(list(ROUTES))
    problem = rng.choice(ROUTES[queue].split("|")).format(f"the {rng.choice(PRODUCTS.split())}")
    return "Route.", f"{rng.choice(OPENINGS)}{problem}{rng.choice(CLOSINGS)}", queue


def generate_command(rng):
    room, device, action = (rng.choice(list(names)) for names in (ROOMS, DEVICES, ACTIONS))
    hour, is_afternoon = rng.randint(1, 11), rng.random() < 0.5
    time = f"{hour} {'pm' if is_afternoon else 'am'}"
    text = rng.choice(COMMANDS).format(room=room, device=device, action=action, time=time)
    answer = f"{ROOMS[room]} {DEVICES[device]} {ACTIONS[action]} {hour + 12 * is_afternoon}"
    return "Encode.", text, answer


TASKS = {"tickets": generate_ticket, "commands": generate_command}


def generate_chats(task, count, seed):
    """Return `count` distinct conversations."""
    rng, rows = random.Random(seed), {}
    while len(rows) < count:
        rows[TASKS[task](rng)] = None
    roles = ("system", "user", "assistant")
    return [
        [{"role": role, "content": text} for role, text in zip(roles, row, strict=True)]
        for row in rows
    ]


if __name__ == "__main__":
    description = "Write the tutorial's chats.jsonl and test.jsonl to the working directory."
    argparse.ArgumentParser(description=description).parse_args()
    lines = [json.dumps({"messages": chat}) + "\n" for chat in generate_chats("tickets", 4050, 0)]
    Path("chats.jsonl").write_text("".join(lines[50:]))
    Path("test.jsonl").write_text("".join(lines[:50]))
