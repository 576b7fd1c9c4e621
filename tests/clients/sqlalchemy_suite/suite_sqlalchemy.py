from typing import Any

from sqlalchemy.testing import suite
from sqlalchemy.testing.suite import *


class ServerSideCursorsTest(suite.ServerSideCursorsTest):
    def _is_server_side(self, cursor: Any) -> bool:
        """The base class knows only the names of SQLAlchemy's own drivers."""
        return bool(cursor.server_side)
