//! Aged SQLite databases whose rows can be recomputed, so that answers need no reference copy.

mod change_feed;
mod generate;
mod held_out;
mod orm;
mod rows;
mod schema;

pub use generate::{
    Template, TemplateSpec, bind_arguments, create_database, format_template_name,
    parse_schema_and_size,
};
pub use rows::{Dataset, ITEMS_PER_ORDER, ORDER_COLUMNS, ORDERS_PER_CUSTOMER, build_text};
pub use schema::Schema;
