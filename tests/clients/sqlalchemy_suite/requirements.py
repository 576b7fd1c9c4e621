"""The optional features that SQLite has, and so the tests that apply."""

from alembic.testing.requirements import SuiteRequirements as AlembicRequirements
from sqlalchemy.testing import exclusions
from sqlalchemy.testing.requirements import SuiteRequirements

SUPPORTED_NAMES = [
    "autocommit",
    "check_constraint_reflection",
    "computed_columns",
    "computed_columns_reflect_persisted",
    "computed_columns_stored",
    "computed_columns_virtual",
    "create_table_as",
    "create_temp_table_as",
    "ctes",
    "ctes_with_update_delete",
    "date_historic",
    "datetime_historic",
    "datetime_literals",
    "dbapi_lastrowid",
    "fk_constraint_option_reflection_ondelete_noaction",
    "fk_constraint_option_reflection_ondelete_restrict",
    "fk_constraint_option_reflection_onupdate_restrict",
    "float_or_double_precision_behaves_generically",
    "foreign_key_constraint_name_reflection",
    "foreign_key_constraint_option_reflection_ondelete",
    "foreign_key_constraint_option_reflection_onupdate",
    "has_temp_table",
    "index_ddl_if_exists",
    "indexes_check_column_order",
    "infinity_floats",
    "inline_check_constraint_reflection",
    "intersect",
    "except_",
    "isolation_level",
    "json_type",
    "legacy_unconditional_json_extract",
    "nvarchar_types",
    "percent_schema_names",
    "reflects_pk_names",
    "regexp_match",
    "repeated_column_foreign_keys",
    "repeated_remote_col_foreign_keys",
    "savepoints",
    "server_defaults",
    "expression_server_defaults",
    "skip_autocommit_rollback",
    "supports_bitwise_and",
    "supports_bitwise_not",
    "supports_bitwise_or",
    "supports_bitwise_shift",
    "table_ddl_if_exists",
    "temp_table_names",
    "temporary_views",
    "timestamp_microseconds",
    "tuple_in",
    "unicode_ddl",
    "reflect_table_options",
    "update_from",
    "views",
    "window_functions",
    "window_range",
    "window_range_numeric",
]
# `schemas` needs ATTACH.
UNSUPPORTED_NAMES = [
    "alter_column",
    "implicitly_named_constraints",
    "schemas",
    "parens_in_union_contained_select_w_limit_offset",
    "parens_in_union_contained_select_wo_limit_offset",
]


class Requirements(SuiteRequirements, AlembicRequirements):
    pass


for name in SUPPORTED_NAMES:
    setattr(Requirements, name, property(lambda self: exclusions.open()))
for name in UNSUPPORTED_NAMES:
    setattr(Requirements, name, property(lambda self: exclusions.closed()))
