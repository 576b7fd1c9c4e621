"""Runs the suites that SQLAlchemy and Alembic install, on the database that `--dburi` names."""

import pytest
from sqlalchemy.dialects.sqlite import provision as sqlite_provision
from sqlalchemy.testing import provision

pytest.register_assert_rewrite("sqlalchemy.testing.assertions")
from sqlalchemy.testing.plugin.pytestplugin import *

# SQLite's own hooks would rename the database, and attach a second one.
assert sqlite_provision
provision.generate_driver_url.for_db("sqlite")(lambda url, driver, query: url)
provision.post_configure_engine.for_db("sqlite")(lambda url, engine, identifier: None)
