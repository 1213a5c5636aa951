"""An operator who keeps asking which nodes and hosts are up."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from .record import ROLL_CALLS
from .site import Site

PAUSE = 0.3
MOST_WAITING = 100


class Watcher(threading.Thread):
    """Waits for no answer, so that a manager is asked in the first instants after any fault."""

    def __init__(self, site: Site, seed: float) -> None:
        super().__init__(daemon=True)
        self._site, self._rng = site, random.Random(seed)

    def run(self) -> None:
        asked = []
        with ThreadPoolExecutor(MOST_WAITING) as pool:
            while not self._site.calm.wait(self._rng.uniform(0, 2 * PAUSE)):
                asked.append(pool.submit(self._site.pond.command, *self._rng.choice(ROLL_CALLS)))
        for answer in asked:
            answer.result()
