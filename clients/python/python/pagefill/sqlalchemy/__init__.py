"""The SQLAlchemy dialect `sqlite+pagefill`, for `create_engine` and `create_async_engine`."""

from .dialect import PagefillDialect

__all__ = ["PagefillDialect"]
