"""The program of test_transfers.py on SQLAlchemy, or with the argument `async` on its async dialect."""

import asyncio
import os
import sys

import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine

from transfer_program import report_progress, run_commands


class Base(orm.DeclarativeBase):
    pass


class Account(Base):
    __tablename__ = "account"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    balance: orm.Mapped[int]


class Transfer(Base):
    __tablename__ = "transfer"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    transfer_id: orm.Mapped[int]


def serve_commands(session: orm.Session) -> None:
    def add_amount(account_id: int, amount: int) -> int:
        statement = (
            sa.update(Account).filter_by(id=account_id).values(balance=Account.balance + amount)
        )
        return session.connection().execute(statement).rowcount

    def run_transfer(transfer_id: int, source: int, target: int, amount: int) -> None:
        with session, session.begin():
            account = session.get_one(Account, source, with_for_update=True)
            balance, transfer = account.balance, Transfer(transfer_id=transfer_id)
            account.balance -= amount
            session.add(transfer)
            session.flush()
            report_progress(f"debited {balance} {transfer.id}")
            with session.begin_nested() as savepoint:
                add_amount(target, 1)
                savepoint.rollback()
            report_progress(f"credited {add_amount(target, amount)}")

    def read_value(sql: str) -> object:
        with session:
            return session.scalar(sa.text(sql))

    run_commands(run_transfer, read_value)


url = sa.make_url(os.environ["DATABASE_URL"]).set(
    "sqlite+pagefill", password=os.environ["AUTH_TOKEN"]
)
if sys.argv[1:] == ["async"]:
    asyncio.run(AsyncSession(create_async_engine(url)).run_sync(serve_commands))
else:
    serve_commands(orm.Session(sa.create_engine(url)))
