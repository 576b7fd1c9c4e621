//! The module and the arguments of a `CREATE VIRTUAL TABLE` statement.

use crate::lexer::{Token, is_any_keyword, list_tokens, unquote_name};

/// FTS5 takes the first of these that begins with an option's name.
const FTS5_OPTIONS: [&str; 10] = [
    "prefix",
    "tokenize",
    "content",
    "contentless_delete",
    "contentless_unindexed",
    "content_rowid",
    "columnsize",
    "locale",
    "detail",
    "tokendata",
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Module {
    Fts3,
    Fts4,
    Fts5,
    RTree,
    /// It stores nothing, and so has no shadow table.
    Stateless,
}

struct Argument<'a> {
    text: &'a str,
    /// The name of the option, in lower case. `None` for a column.
    option: Option<String>,
    value: String,
    /// Whether it has only words, quoted strings and `=`, which SQLite cannot split in another way.
    is_plain: bool,
}

pub(super) struct Declaration<'a> {
    pub module: Module,
    /// The text up to the end of the module's name.
    prefix: &'a str,
    arguments: Vec<Argument<'a>>,
}

impl<'a> Argument<'a> {
    fn parse(sql: &'a str, module: Module, tokens: &[Token<'a>]) -> Option<Self> {
        let name = tokens.first()?.text.to_ascii_lowercase();
        let has_equals_sign = tokens.get(1).is_some_and(|token| token.text == "=");
        let option = match module {
            Module::Fts3 | Module::Fts4 if name == "tokenize" && tokens.len() > 1 => Some(name),
            Module::Fts4 if has_equals_sign => Some(name),
            Module::Fts5 if has_equals_sign => (FTS5_OPTIONS.into_iter())
                .find(|option| option.starts_with(&name))
                .map(str::to_owned),
            _ => None,
        };
        let values = tokens[1 + usize::from(has_equals_sign)..].iter();
        let is_plain = |token: &Token<'_>| {
            token.text == "="
                || token
                    .text
                    .starts_with(|c: char| c.is_alphanumeric() || "_'\"`[".contains(c))
        };
        Some(Self {
            text: &sql[tokens[0].range.start..tokens.last()?.range.end],
            option,
            value: values.map(|token| unquote_name(token.text)).collect(),
            is_plain: tokens.iter().all(is_plain),
        })
    }

    fn is_tokenizer(&self) -> bool {
        self.option.as_deref() == Some("tokenize")
    }
}

impl<'a> Declaration<'a> {
    /// Returns `None` unless `sql` declares a table of a module that the server has.
    pub fn parse(sql: &'a str) -> Option<Self> {
        let tokens = list_tokens(sql);
        let index = tokens
            .iter()
            .position(|token| is_any_keyword(token.text, &["USING"]))?;
        let (name, list) = tokens[index + 1..].split_first()?;
        let module = match unquote_name(name.text).to_ascii_lowercase().as_str() {
            "fts3" => Module::Fts3,
            "fts4" => Module::Fts4,
            "fts5" => Module::Fts5,
            "rtree" | "rtree_i32" => Module::RTree,
            "dbstat" | "fts3tokenize" | "fts4aux" | "fts5vocab" => Module::Stateless,
            _ => return None,
        };
        let list = match list {
            [] => list,
            [open, list @ .., close]
                if (open.text, close.text) == ("(", ")")
                    && list.iter().all(|token| token.depth > 0) =>
            {
                list
            }
            _ => return None,
        };
        let arguments = list.split(|token| token.depth == 1 && token.text == ",");
        Some(Self {
            module,
            prefix: &sql[..name.range.end],
            arguments: arguments
                .filter_map(|tokens| Argument::parse(sql, module, tokens))
                .collect(),
        })
    }

    /// Returns the values of the option `name`, without quotes.
    pub fn list_values(&self, name: &str) -> impl Iterator<Item = &str> {
        let arguments = self.arguments.iter();
        (arguments.filter(move |argument| argument.option.as_deref() == Some(name)))
            .map(|argument| argument.value.as_str())
    }

    pub fn get_value(&self, name: &str) -> Option<&str> {
        self.list_values(name).last()
    }

    /// Returns whether the table is contentless or has external content.
    pub fn is_index_only(&self) -> bool {
        self.get_value("content").is_some()
    }

    /// Returns the suffixes of the tables in which the module keeps its data, if they exist.
    pub fn list_shadow_suffixes(&self) -> Vec<&'static str> {
        let mut suffixes = match self.module {
            Module::Fts3 | Module::Fts4 => vec!["segments", "segdir", "stat"],
            Module::Fts5 => vec!["data", "idx", "config"],
            Module::RTree => return vec!["node", "parent", "rowid"],
            Module::Stateless => return Vec::new(),
        };
        let has_document_sizes = match self.module {
            Module::Fts4 => self.get_value("matchinfo").is_none(),
            Module::Fts5 => self.get_value("columnsize") != Some("0"),
            _ => false,
        };
        suffixes.extend(has_document_sizes.then_some("docsize"));
        if !self.is_index_only() || self.get_value("contentless_unindexed") == Some("1") {
            suffixes.push("content");
        }
        suffixes
    }

    /// Returns the statement with the argument `tokenizer` in place of its own. `None` if its own is ambiguous.
    pub fn replace_tokenizer(&self, tokenizer: &str) -> Option<String> {
        let (tokenizers, others): (Vec<_>, Vec<_>) = self
            .arguments
            .iter()
            .partition(|argument| argument.is_tokenizer());
        let texts: Vec<_> = others
            .iter()
            .map(|argument| argument.text)
            .chain([tokenizer])
            .collect();
        (tokenizers.len() <= 1 && tokenizers.iter().all(|argument| argument.is_plain))
            .then(|| format!("{}({})", self.prefix, texts.join(", ")))
    }
}
