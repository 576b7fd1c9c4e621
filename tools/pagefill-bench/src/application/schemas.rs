//! The applications.

use clap::ValueEnum;
use pagefill_testkit::Value;
use serde::{Deserialize, Serialize};

use super::definition::Generator::{
    Body, Choice, Clustered, Custom, Integer, Json, Mutable, Scattered, Text, Title, Token,
    UpdatedAt, Version,
};
use super::definition::KeyType::{
    RandomBlob, RandomText, Sequence, Snowflake, TimeOrderedText, Uuid,
};
use super::definition::Query::{Count, Find, Join, List, Load};
use super::definition::Step::{Children, Parent};
use super::definition::{Definition, Expression, Generator, KeyType, Request, Table};
use super::held_out::CLINIC;
use crate::dataset::build_text;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Schema {
    Tracker,
    Shop,
    Chat,
    Mail,
    /// It has been tuned against, and stays out of the mix so that figures remain comparable.
    Ledger,
    /// It is in no preset. A schema's position here is part of its seed, so new ones come last.
    Crm,
    /// Never tune against this one.
    Clinic,
}

impl Schema {
    pub fn get_definition(self) -> &'static Definition {
        match self {
            Self::Tracker => &TRACKER,
            Self::Shop => &SHOP,
            Self::Chat => &CHAT,
            Self::Mail => &MAIL,
            Self::Ledger => &LEDGER,
            Self::Crm => &CRM,
            Self::Clinic => &CLINIC,
        }
    }

    pub fn is_held_out(self) -> bool {
        matches!(self, Self::Ledger | Self::Clinic)
    }
}

pub(super) const fn declare_table(
    name: &'static str,
    row_ratio: f64,
    key_type: KeyType,
    columns: &'static [(&'static str, Generator)],
) -> Table {
    Table {
        name,
        row_ratio,
        key_type,
        options: "",
        columns,
        filters: &[],
        projections: &[],
    }
}

pub(super) const fn set_expressions(
    table: Table,
    filters: &'static [Expression<bool>],
    projections: &'static [Expression<Value>],
) -> Table {
    Table {
        filters,
        projections,
        ..table
    }
}

pub(super) const fn set_options(options: &'static str, table: Table) -> Table {
    Table { options, ..table }
}

/// An issue tracker as Rails lays it out: dense rowids, indexes on bare foreign keys, and an FTS5
/// index of external content.
#[rustfmt::skip]
static TRACKER: Definition = Definition {
    pragmas: "PRAGMA page_size = 4096;",
    tables: &[
        declare_table("issues", 1.0, Sequence, &[
            ("version", Version), ("slug", Token("issue-", "")), ("title", Title),
            ("milestone_id", Clustered("milestones", 20_000)), ("author_id", Scattered("users")),
            ("assignee_id", Scattered("users")), ("priority", Integer(5)), ("updated_at", UpdatedAt),
            ("status", Mutable(&Choice(&["open", "in_progress", "resolved", "closed"]))),
            ("description", Mutable(&Body(100, 2500))),
        ]),
        declare_table("comments", 4.0, Sequence, &[
            ("issue_id", Clustered("issues", 4000)), ("author_id", Scattered("users")), ("text", Text(30, 900)),
        ]),
        declare_table("issue_labels", 1.5, Sequence, &[
            ("issue_id", Clustered("issues", 16)), ("label_id", Scattered("labels")),
        ]),
        declare_table("attachments", 0.5, Sequence, &[
            ("issue_id", Clustered("issues", 500)), ("digest", Token("", "")), ("file_name", Text(8, 60)),
            ("byte_count", Integer(10_000_000)),
        ]),
        declare_table("users", 0.02, Sequence, &[
            ("email", Token("", "@example.com")), ("name", Text(8, 30)), ("preferences", Json(100, 400)),
        ]),
        declare_table("milestones", 0.016, Sequence, &[("project_id", Scattered("projects")), ("name", Text(8, 40))]),
        declare_table("projects", 0.001, Sequence, &[("name", Text(8, 40)), ("settings", Json(200, 900))]),
        declare_table("labels", 0.002, Sequence, &[("name", Text(4, 20)), ("color", Integer(1 << 24))]),
    ],
    index_sql: "
        CREATE UNIQUE INDEX index_issues_on_slug ON issues (slug);
        CREATE INDEX index_issues_on_milestone_id ON issues (milestone_id, created_at);
        CREATE INDEX index_issues_on_assignee_id ON issues (assignee_id, created_at);
        CREATE INDEX index_issues_on_author_id ON issues (author_id);
        CREATE INDEX index_issues_on_status ON issues (status, updated_at);
        CREATE INDEX index_comments_on_issue_id ON comments (issue_id);
        CREATE INDEX index_comments_on_author_id ON comments (author_id);
        CREATE INDEX index_issue_labels_on_issue_id ON issue_labels (issue_id);
        CREATE INDEX index_attachments_on_issue_id ON attachments (issue_id);
        CREATE UNIQUE INDEX index_users_on_email ON users (email);
        CREATE INDEX index_milestones_on_project_id ON milestones (project_id);",
    small_table_count: 40,
    search_options: Some("content = 'issues', content_rowid = 'id'"),
    has_audit_trigger: false,
    read: Request { root: "issues", queries: &[Find("slug")] },
    list: Request { root: "milestones", queries: &[List(&[], "issues.milestone_id")] },
    join: Request { root: "users", queries: &[
        Join("issues.assignee_id", &[Parent("issues.milestone_id"), Parent("issues.author_id")]),
    ] },
    page: Request { root: "issues", queries: &[
        Find("slug"),
        Load(&[Parent("issues.milestone_id")]),
        Load(&[Parent("issues.milestone_id"), Parent("milestones.project_id")]),
        Load(&[Parent("issues.author_id")]),
        Load(&[Parent("issues.assignee_id")]),
        Count(&[], "comments.issue_id"),
        List(&[], "comments.issue_id"),
        Load(&[Children("comments.issue_id"), Parent("comments.author_id")]),
        List(&[], "issue_labels.issue_id"),
        Load(&[Children("issue_labels.issue_id"), Parent("issue_labels.label_id")]),
        List(&[], "attachments.issue_id"),
        Count(&[Parent("issues.milestone_id")], "issues.milestone_id"),
        List(&[Parent("issues.milestone_id")], "issues.milestone_id"),
        Count(&[Parent("issues.assignee_id")], "issues.assignee_id"),
        List(&[Parent("issues.milestone_id"), Parent("milestones.project_id")], "milestones.project_id"),
    ] },
};

/// A shop as Django lays it out: UUIDs as text keys of rowid tables, so each lookup passes through
/// an index, and a join of three hops.
#[rustfmt::skip]
static SHOP: Definition = Definition {
    pragmas: "PRAGMA page_size = 4096;",
    tables: &[
        declare_table("orders", 1.0, RandomText, &[
            ("version", Version), ("number", Token("ORD-", "")), ("customer_id", Scattered("customers")),
            ("address_id", Scattered("addresses")), ("total", Mutable(&Integer(500_000))),
            ("status", Mutable(&Choice(&["unconfirmed", "paid", "shipped", "returned"]))),
            ("updated_at", UpdatedAt), ("metadata", Mutable(&Json(100, 900))), ("invoice", Body(300, 1800)),
        ]),
        declare_table("order_lines", 2.5, Sequence, &[
            ("order_id", Clustered("orders", 32)), ("product_id", Scattered("products")),
            ("quantity", Integer(10)), ("unit_price", Integer(100_000)), ("options", Json(20, 200)),
        ]),
        declare_table("payments", 1.0, RandomText, &[
            ("order_id", Clustered("orders", 200)), ("gateway_reference", Token("pi_", "")),
            ("amount", Integer(500_000)), ("response", Json(200, 900)),
        ]),
        declare_table("shipments", 0.8, Sequence, &[
            ("order_id", Clustered("orders", 3000)), ("tracking_number", Token("1Z", "")),
            ("carrier_id", Scattered("carriers")),
        ]),
        declare_table("customers", 0.025, RandomText, &[
            ("email", Token("", "@example.com")), ("name", Text(8, 40)), ("profile", Json(100, 600)),
        ]),
        declare_table("addresses", 0.06, Sequence, &[("customer_id", Scattered("customers")), ("lines", Text(60, 200))]),
        declare_table("products", 0.05, Sequence, &[
            ("sku", Token("SKU-", "")), ("category_id", Scattered("categories")), ("name", Text(10, 80)),
            ("description", Body(300, 3000)),
        ]),
        declare_table("categories", 0.001, Sequence, &[("name", Text(8, 40))]),
        declare_table("carriers", 0.0, Sequence, &[("name", Text(8, 40))]),
    ],
    index_sql: "
        CREATE UNIQUE INDEX orders_number_uniq ON orders (number);
        CREATE INDEX orders_customer_id_idx ON orders (customer_id, created_at DESC);
        CREATE INDEX orders_open_idx ON orders (updated_at) WHERE status <> 'shipped';
        CREATE INDEX orders_total_idx ON orders (total);
        CREATE INDEX order_lines_order_id_idx ON order_lines (order_id);
        CREATE INDEX order_lines_product_id_idx ON order_lines (product_id);
        CREATE INDEX payments_order_id_idx ON payments (order_id);
        CREATE INDEX shipments_order_id_idx ON shipments (order_id);
        CREATE UNIQUE INDEX customers_email_uniq ON customers (lower(email));
        CREATE INDEX addresses_customer_id_idx ON addresses (customer_id);
        CREATE UNIQUE INDEX products_sku_uniq ON products (sku);",
    small_table_count: 90,
    search_options: None,
    has_audit_trigger: false,
    read: Request { root: "orders", queries: &[Find("number")] },
    list: Request { root: "customers", queries: &[List(&[], "orders.customer_id")] },
    join: Request { root: "customers", queries: &[
        Join("orders.customer_id", &[Children("order_lines.order_id"), Parent("order_lines.product_id")]),
    ] },
    page: Request { root: "orders", queries: &[
        Find("number"),
        Load(&[Parent("orders.customer_id")]),
        Load(&[Parent("orders.address_id")]),
        Count(&[], "order_lines.order_id"),
        List(&[], "order_lines.order_id"),
        Load(&[Children("order_lines.order_id"), Parent("order_lines.product_id")]),
        Load(&[Children("order_lines.order_id"), Parent("order_lines.product_id"), Parent("products.category_id")]),
        List(&[], "payments.order_id"),
        List(&[], "shipments.order_id"),
        Load(&[Children("shipments.order_id"), Parent("shipments.carrier_id")]),
        List(&[Parent("orders.customer_id")], "addresses.customer_id"),
        Count(&[Parent("orders.customer_id")], "orders.customer_id"),
        List(&[Parent("orders.customer_id")], "orders.customer_id"),
        Count(&[Parent("orders.customer_id"), Children("orders.customer_id")], "shipments.order_id"),
        Count(&[Children("order_lines.order_id"), Parent("order_lines.product_id")], "order_lines.product_id"),
    ] },
};

/// Team chat as Prisma lays it out: time-ordered text keys, small rows and many indexes.
#[rustfmt::skip]
static CHAT: Definition = Definition {
    pragmas: "PRAGMA page_size = 4096;",
    tables: &[
        declare_table("messages", 1.0, TimeOrderedText, &[
            ("version", Version), ("client_id", Token("", "")), ("thread_id", Clustered("threads", 50_000)),
            ("sender_id", Scattered("members")), ("updated_at", UpdatedAt),
            ("text", Mutable(&Text(10, 500))), ("blocks", Mutable(&Body(50, 1500))),
        ]),
        set_options("WITHOUT ROWID", declare_table("reactions", 0.7, TimeOrderedText, &[
            ("message_id", Clustered("messages", 1000)), ("member_id", Scattered("members")),
            ("emoji", Choice(&["+1", "eyes", "tada", "heart"])),
        ])),
        declare_table("files", 0.15, TimeOrderedText, &[
            ("message_id", Clustered("messages", 8)), ("name", Text(8, 60)), ("preview", Body(500, 6000)),
        ]),
        declare_table("subscriptions", 0.06, TimeOrderedText, &[
            ("thread_id", Clustered("threads", 500)), ("member_id", Scattered("members")),
            ("unread_count", Integer(100)),
        ]),
        declare_table("threads", 0.02, TimeOrderedText, &[
            ("slug", Token("", "")), ("channel_id", Scattered("channels")), ("starter_id", Scattered("members")),
            ("topic", Text(10, 120)),
        ]),
        declare_table("members", 0.004, TimeOrderedText, &[("handle", Token("@", "")), ("profile", Json(100, 700))]),
        declare_table("channels", 0.0005, TimeOrderedText, &[("name", Text(4, 30)), ("purpose", Text(10, 250))]),
    ],
    index_sql: "
        CREATE UNIQUE INDEX messages_client_id_key ON messages (client_id);
        CREATE INDEX messages_thread_id_idx ON messages (thread_id, created_at);
        CREATE INDEX messages_sender_id_idx ON messages (sender_id, created_at);
        CREATE INDEX messages_updated_at_idx ON messages (updated_at);
        CREATE INDEX reactions_message_id_idx ON reactions (message_id);
        CREATE INDEX files_message_id_idx ON files (message_id);
        CREATE INDEX subscriptions_thread_id_idx ON subscriptions (thread_id);
        CREATE INDEX subscriptions_member_id_idx ON subscriptions (member_id);
        CREATE UNIQUE INDEX threads_slug_key ON threads (slug);
        CREATE INDEX threads_channel_id_idx ON threads (channel_id, created_at);
        CREATE UNIQUE INDEX members_handle_key ON members (handle);",
    small_table_count: 25,
    search_options: None,
    has_audit_trigger: true,
    read: Request { root: "messages", queries: &[Find("client_id")] },
    list: Request { root: "threads", queries: &[List(&[], "messages.thread_id")] },
    join: Request { root: "threads", queries: &[
        Join("messages.thread_id", &[Children("reactions.message_id"), Parent("reactions.member_id")]),
    ] },
    page: Request { root: "threads", queries: &[
        Find("slug"),
        Load(&[Parent("threads.channel_id")]),
        Load(&[Parent("threads.starter_id")]),
        Count(&[], "messages.thread_id"),
        List(&[], "messages.thread_id"),
        Load(&[Children("messages.thread_id"), Parent("messages.sender_id")]),
        Count(&[Children("messages.thread_id")], "reactions.message_id"),
        List(&[Children("messages.thread_id")], "reactions.message_id"),
        Load(&[Children("messages.thread_id"), Children("reactions.message_id"), Parent("reactions.member_id")]),
        List(&[Children("messages.thread_id")], "files.message_id"),
        List(&[], "subscriptions.thread_id"),
        Load(&[Children("subscriptions.thread_id"), Parent("subscriptions.member_id")]),
        Count(&[Parent("threads.channel_id")], "threads.channel_id"),
        List(&[Parent("threads.channel_id")], "threads.channel_id"),
        Count(&[Parent("threads.starter_id")], "subscriptions.member_id"),
    ] },
};

/// A shared inbox: bodies in overflow chains, sparse integer keys, 8 KiB pages, pointer maps and a
/// contentless FTS5 index.
#[rustfmt::skip]
static MAIL: Definition = Definition {
    pragmas: "PRAGMA page_size = 8192; PRAGMA auto_vacuum = INCREMENTAL;",
    tables: &[
        declare_table("emails", 1.0, Snowflake, &[
            ("version", Version), ("message_id", Token("<", "@mail.example.com>")), ("title", Title),
            ("conversation_id", Clustered("conversations", 5000)), ("folder_id", Scattered("folders")),
            ("sender_id", Scattered("contacts")), ("flags", Mutable(&Integer(64))), ("updated_at", UpdatedAt),
            ("preview", Text(80, 200)), ("source", Body(1500, 24_000)),
        ]),
        declare_table("recipients", 1.8, Sequence, &[
            ("email_id", Clustered("emails", 8)), ("contact_id", Scattered("contacts")),
            ("kind", Choice(&["to", "cc", "bcc"])),
        ]),
        declare_table("attachments", 0.1, Snowflake, &[
            ("email_id", Clustered("emails", 8)), ("file_name", Text(8, 60)), ("content", Body(5000, 100_000)),
        ]),
        declare_table("conversations", 0.2, Snowflake, &[("agent_id", Scattered("agents")), ("summary", Text(40, 300))]),
        declare_table("contacts", 0.025, Sequence, &[("address", Token("", "@example.com")), ("card", Json(50, 500))]),
        declare_table("folders", 0.01, Sequence, &[("agent_id", Scattered("agents")), ("name", Text(4, 40))]),
        declare_table("agents", 0.001, Sequence, &[("name", Text(8, 40)), ("signature", Text(50, 400))]),
    ],
    index_sql: "
        CREATE UNIQUE INDEX emails_by_message_id ON emails (message_id);
        CREATE INDEX emails_by_conversation ON emails (conversation_id);
        CREATE INDEX emails_by_folder ON emails (folder_id, created_at);
        CREATE INDEX emails_by_sender ON emails (sender_id, created_at);
        CREATE INDEX emails_by_change ON emails (folder_id, updated_at, flags);
        CREATE INDEX recipients_by_email ON recipients (email_id);
        CREATE INDEX attachments_by_email ON attachments (email_id);
        CREATE UNIQUE INDEX contacts_by_address ON contacts (address);
        CREATE INDEX folders_by_agent ON folders (agent_id);",
    small_table_count: 15,
    search_options: Some("content = '', contentless_delete = 1"),
    has_audit_trigger: true,
    read: Request { root: "emails", queries: &[Find("message_id")] },
    list: Request { root: "folders", queries: &[List(&[], "emails.folder_id")] },
    join: Request { root: "contacts", queries: &[
        Join("emails.sender_id", &[Parent("emails.conversation_id"), Parent("emails.folder_id")]),
    ] },
    page: Request { root: "emails", queries: &[
        Find("message_id"),
        Load(&[Parent("emails.folder_id")]),
        Load(&[Parent("emails.folder_id"), Parent("folders.agent_id")]),
        List(&[Parent("emails.folder_id"), Parent("folders.agent_id")], "folders.agent_id"),
        Count(&[Parent("emails.folder_id")], "emails.folder_id"),
        Load(&[Parent("emails.sender_id")]),
        List(&[], "recipients.email_id"),
        Load(&[Children("recipients.email_id"), Parent("recipients.contact_id")]),
        List(&[], "attachments.email_id"),
        Load(&[Parent("emails.conversation_id")]),
        Load(&[Parent("emails.conversation_id"), Parent("conversations.agent_id")]),
        List(&[Parent("emails.conversation_id")], "emails.conversation_id"),
        Load(&[Parent("emails.conversation_id"), Children("emails.conversation_id"), Parent("emails.sender_id")]),
        Count(&[Parent("emails.sender_id")], "emails.sender_id"),
        List(&[Parent("emails.sender_id")], "emails.sender_id"),
    ] },
};

/// Double-entry accounting: strict tables that are clustered on random blob keys, in 16 KiB pages.
#[rustfmt::skip]
static LEDGER: Definition = Definition {
    pragmas: "PRAGMA page_size = 16384;",
    tables: &[
        set_options("STRICT, WITHOUT ROWID", declare_table("entries", 1.0, RandomBlob, &[
            ("version", Version), ("external_id", Token("ext_", "")), ("party_id", Scattered("parties")),
            ("batch_id", Clustered("batches", 64)), ("updated_at", UpdatedAt),
            ("state", Mutable(&Choice(&["pending", "posted", "reconciled"]))),
            ("memo", Mutable(&Text(10, 200))), ("source_record", Body(200, 1600)),
        ])),
        set_options("STRICT", declare_table("postings", 2.5, Snowflake, &[
            ("entry_id", Clustered("entries", 8)), ("account_id", Scattered("accounts")),
            ("amount", Integer(100_000_000)), ("dimensions", Json(20, 300)),
        ])),
        set_options("STRICT", declare_table("receipts", 0.4, RandomBlob, &[
            ("entry_id", Clustered("entries", 2000)), ("file_name", Text(8, 60)), ("recognized_text", Body(500, 5000)),
        ])),
        set_options("STRICT, WITHOUT ROWID", declare_table("accounts", 0.03, RandomBlob, &[
            ("code", Token("", "")), ("book_id", Scattered("books")), ("name", Text(8, 60)),
        ])),
        set_options("STRICT, WITHOUT ROWID", declare_table("parties", 0.02, RandomBlob, &[
            ("tax_id", Token("", "")), ("details", Json(100, 600)),
        ])),
        set_options("STRICT", declare_table("batches", 0.03, Snowflake, &[
            ("book_id", Scattered("books")), ("note", Text(10, 100)),
        ])),
        set_options("STRICT", declare_table("books", 0.001, Sequence, &[("currency", Choice(&["EUR", "USD", "JPY"]))])),
    ],
    index_sql: "
        CREATE UNIQUE INDEX entries_external_id ON entries (external_id);
        CREATE INDEX entries_party ON entries (party_id, created_at DESC);
        CREATE INDEX entries_batch ON entries (batch_id, created_at);
        CREATE INDEX entries_unreconciled ON entries (state, updated_at) WHERE state <> 'reconciled';
        CREATE INDEX postings_entry ON postings (entry_id);
        CREATE INDEX postings_account ON postings (account_id, created_at, amount);
        CREATE INDEX receipts_entry ON receipts (entry_id);
        CREATE UNIQUE INDEX accounts_code ON accounts (code);
        CREATE INDEX batches_book ON batches (book_id, created_at);",
    small_table_count: 30,
    search_options: None,
    has_audit_trigger: true,
    read: Request { root: "entries", queries: &[Find("external_id")] },
    list: Request { root: "parties", queries: &[List(&[], "entries.party_id")] },
    join: Request { root: "accounts", queries: &[
        Join("postings.account_id", &[Parent("postings.entry_id"), Parent("entries.party_id")]),
    ] },
    page: Request { root: "entries", queries: &[
        Find("external_id"),
        Load(&[Parent("entries.party_id")]),
        Load(&[Parent("entries.batch_id")]),
        Load(&[Parent("entries.batch_id"), Parent("batches.book_id")]),
        List(&[], "postings.entry_id"),
        Load(&[Children("postings.entry_id"), Parent("postings.account_id")]),
        Load(&[Children("postings.entry_id"), Parent("postings.account_id"), Parent("accounts.book_id")]),
        Count(&[Children("postings.entry_id"), Parent("postings.account_id")], "postings.account_id"),
        List(&[], "receipts.entry_id"),
        Count(&[Parent("entries.batch_id")], "entries.batch_id"),
        Count(&[Parent("entries.party_id")], "entries.party_id"),
        List(&[Parent("entries.party_id")], "entries.party_id"),
        Count(&[Parent("entries.party_id"), Children("entries.party_id")], "receipts.entry_id"),
        Count(&[Parent("entries.batch_id"), Parent("batches.book_id")], "batches.book_id"),
        List(&[Parent("entries.batch_id"), Parent("batches.book_id")], "batches.book_id"),
    ] },
};

/// Returns a time of 2021 to 2024 as text.
fn generate_timestamp(hash: u64) -> Value {
    let [year, month, day, hour, minute] = [8, 16, 24, 32, 40].map(|shift| hash >> shift & 0xff);
    let date = format!(
        "{}-{:02}-{:02}",
        2021 + year % 4,
        1 + month % 12,
        1 + day % 28
    );
    format!("{date} {:02}:{:02}:00", hour % 24, minute % 60).into()
}

/// Returns a JSON object with a channel, which is `import` in a fifth of them, up to three tags and a note.
fn generate_properties(hash: u64) -> Value {
    let channel = ["web", "phone", "partner", "event", "import"][hash as usize % 5];
    let tags = &["new", "large", "renewal"][..(hash >> 8) as usize % 4];
    let note = build_text(hash, 50 + (hash >> 16) % 600);
    format!(r#"{{"channel":"{channel}","tags":{tags:?},"note":"{note}"}}"#).into()
}

fn parse_json(value: &Value) -> serde_json::Value {
    let text = value.as_text().expect("the column is text");
    serde_json::from_str(text).expect("the column is JSON")
}

/// A tenth of the rows have one.
const DELETION_TIME: Generator = Custom("TEXT", |hash| match hash % 10 {
    0 => generate_timestamp(hash),
    _ => Value::Null,
});
const PROPERTIES: Generator = Custom(
    "TEXT NOT NULL CHECK (json_valid(properties))",
    generate_properties,
);
const IS_NOT_DELETED: Expression<bool> = Expression {
    column: "deleted_at",
    sql: "{} IS NULL",
    evaluate: |value| *value == Value::Null,
};
const TAG_COUNT: Expression<Value> = Expression {
    column: "properties",
    sql: "(SELECT count(*) FROM json_each({}, '$.tags'))",
    evaluate: |value| (parse_json(value)["tags"].as_array().map_or(0, Vec::len) as i64).into(),
};

/// Customer relations: UUID keys, soft deletes, JSON and dates in filters and results, constraints,
/// a trigger that raises an error, and full statistics.
#[rustfmt::skip]
static CRM: Definition = Definition {
    pragmas: "PRAGMA page_size = 4096; PRAGMA analysis_limit = 0;",
    tables: &[
        set_expressions(set_options("STRICT", declare_table("deals", 1.0, Uuid, &[
            ("version", Version), ("reference", Token("D-", "")), ("company_id", Scattered("companies")),
            ("owner_id", Scattered("users")), ("contact_id", Clustered("contacts", 4000)), ("updated_at", UpdatedAt),
            ("stage", Mutable(&Choice(&["lead", "qualified", "proposal", "won", "lost"]))),
            ("amount", Mutable(&Custom("INTEGER NOT NULL CHECK (amount > 0)", |hash| ((1 + hash % 900_000) as i64).into()))),
            ("deleted_at", DELETION_TIME), ("properties", PROPERTIES), ("description", Mutable(&Body(100, 2000))),
        ])), &[
            IS_NOT_DELETED,
            Expression { column: "properties", sql: "{} ->> 'channel' <> 'import'", evaluate: |value| parse_json(value)["channel"] != "import" },
        ], &[TAG_COUNT]),
        set_expressions(declare_table("activities", 3.0, Sequence, &[
            ("deal_id", Clustered("deals", 3000)), ("author_id", Scattered("users")),
            ("kind", Choice(&["call", "email", "meeting"])), ("due_at", Custom("TEXT NOT NULL", generate_timestamp)),
            ("deleted_at", DELETION_TIME), ("summary", Text(40, 700)),
        ]), &[
            IS_NOT_DELETED,
            Expression { column: "due_at", sql: "date({}) >= '2022-01-01'", evaluate: |value| value.as_text() >= Some("2022") },
        ], &[]),
        declare_table("quotes", 0.5, Uuid, &[("deal_id", Clustered("deals", 500)), ("lines", Json(200, 1500))]),
        set_expressions(declare_table("contacts", 0.3, Uuid, &[
            ("email", Token("", "@example.com")), ("company_id", Scattered("companies")), ("name", Text(8, 40)),
            ("deleted_at", DELETION_TIME), ("properties", PROPERTIES),
        ]), &[IS_NOT_DELETED], &[
            Expression { column: "properties", sql: "json_extract({}, '$.channel')", evaluate: |value| {
                parse_json(value)["channel"].as_str().map_or(Value::Null, Value::from)
            } },
        ]),
        set_expressions(declare_table("companies", 0.025, Uuid, &[
            ("domain", Token("", ".example.com")), ("name", Text(8, 60)), ("properties", PROPERTIES),
        ]), &[], &[TAG_COUNT]),
        declare_table("users", 0.01, Uuid, &[("team_id", Scattered("teams")), ("name", Text(8, 30)), ("settings", Json(100, 400))]),
        declare_table("teams", 0.001, Sequence, &[("name", Text(8, 40))]),
    ],
    index_sql: "
        CREATE UNIQUE INDEX deals_reference_unique ON deals (reference);
        CREATE INDEX deals_company_id_index ON deals (company_id, created_at);
        CREATE INDEX deals_owner_id_index ON deals (owner_id, created_at) WHERE deleted_at IS NULL;
        CREATE INDEX deals_contact_id_index ON deals (contact_id);
        CREATE INDEX deals_stage_index ON deals (stage, updated_at);
        CREATE INDEX activities_deal_id_index ON activities (deal_id);
        CREATE INDEX quotes_deal_id_index ON quotes (deal_id);
        CREATE UNIQUE INDEX contacts_email_unique ON contacts (lower(email));
        CREATE INDEX contacts_company_id_index ON contacts (company_id, created_at);
        CREATE INDEX users_team_id_index ON users (team_id);
        CREATE TRIGGER deals_validate BEFORE UPDATE ON deals BEGIN
            SELECT RAISE(ABORT, 'the deal has no channel') WHERE new.properties ->> 'channel' IS NULL;
        END;",
    small_table_count: 50,
    search_options: None,
    has_audit_trigger: true,
    read: Request { root: "deals", queries: &[Find("reference")] },
    list: Request { root: "companies", queries: &[List(&[], "deals.company_id")] },
    join: Request { root: "users", queries: &[
        Join("deals.owner_id", &[Parent("deals.company_id"), Parent("deals.contact_id")]),
    ] },
    page: Request { root: "deals", queries: &[
        Find("reference"),
        Load(&[Parent("deals.company_id")]),
        Load(&[Parent("deals.contact_id")]),
        Load(&[Parent("deals.owner_id")]),
        Load(&[Parent("deals.owner_id"), Parent("users.team_id")]),
        Count(&[], "activities.deal_id"),
        List(&[], "activities.deal_id"),
        Load(&[Children("activities.deal_id"), Parent("activities.author_id")]),
        List(&[], "quotes.deal_id"),
        List(&[Parent("deals.contact_id")], "deals.contact_id"),
        Count(&[Parent("deals.company_id")], "contacts.company_id"),
        List(&[Parent("deals.company_id")], "contacts.company_id"),
        List(&[Parent("deals.company_id")], "deals.company_id"),
        Count(&[Parent("deals.contact_id"), Children("deals.contact_id")], "quotes.deal_id"),
        List(&[Parent("deals.owner_id"), Parent("users.team_id")], "users.team_id"),
    ] },
};
