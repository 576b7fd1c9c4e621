"""Times the insertion and commit of rows through SQLAlchemy, beside a local file.

Usage: measure_inserts.py PATH_TO_PAGEFILL [ROW_COUNT]
The store has its default latency, and the program connects to a server other than the owner.
"""

import asyncio
import statistics
import sys
import time

import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine

from cluster import TENANT, start_cluster

RUN_COUNT = 9
Rows = list[dict[str, object]]


class Base(orm.DeclarativeBase):
    pass


class User(Base):
    __tablename__ = "user"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    name: orm.Mapped[str]
    email: orm.Mapped[str]
    age: orm.Mapped[int]


def insert_with_core(session: orm.Session, rows: Rows) -> list[int]:
    statement = sa.insert(User).returning(User.id, sort_by_parameter_order=True)
    return list(session.connection().scalars(statement, rows))


def insert_with_orm(session: orm.Session, rows: Rows) -> list[int]:
    users = [User(**row) for row in rows]
    session.add_all(users)
    session.flush()
    return [user.id for user in users]


def measure_inserts(session: orm.Session, label: str, row_count: int) -> None:
    rows: Rows = [
        {"name": f"user {index}", "email": f"user{index}@example.com", "age": index % 90}
        for index in range(row_count)
    ]
    for insert_rows in insert_with_core, insert_with_orm:
        durations = []
        for _ in range(RUN_COUNT):
            started_at = time.perf_counter()
            ids = insert_rows(session, rows)
            session.commit()
            durations.append(time.perf_counter() - started_at)
            stored = session.execute(sa.select(User.id, User.name).where(User.id >= ids[0]))
            assert list(stored) == [(id, row["name"]) for id, row in zip(ids, rows, strict=True)]
        median, maximum = statistics.median(durations), max(durations)
        print(f"{label}, {insert_rows.__name__}: median {median:.3f} s, maximum {maximum:.3f} s")


def main(binary: str, row_count: str = "2000") -> None:
    with start_cluster(binary) as cluster:
        cluster.call_tenant_api("PUT", "a")
        token = cluster.create_token(TENANT)
        urls = {
            node_id: f"sqlite+pagefill://:{token}@{address}/t/{TENANT}/"
            for node_id, address in cluster.addresses.items()
        }
        file_url = f"sqlite:///{cluster.directory}/local.sqlite"
        for url in file_url, urls["a"]:
            Base.metadata.create_all(sa.create_engine(url))
        del urls[cluster.get_owner("a")]
        tenant_url = urls.popitem()[1]
        for label, url in ("file", file_url), ("tenant", tenant_url):
            measure_inserts(orm.Session(sa.create_engine(url)), label, int(row_count))
        session = AsyncSession(create_async_engine(tenant_url))
        asyncio.run(session.run_sync(measure_inserts, "async tenant", int(row_count)))


if __name__ == "__main__":
    main(*sys.argv[1:])
