//! Bounds the time to compile a case-insensitive pattern.
//!
//! `regex-syntax` folds a class by visiting each of its code points, again at each level of nesting.
//! That takes milliseconds for `[\s\S]`, and cannot be interrupted.

use std::convert::Infallible;

use regex_syntax::ast::{
    self, Ast, ClassBracketed, ClassSet, ClassSetItem, ClassUnicode, ClassUnicodeKind, Flag,
};
use regex_syntax::hir::{Class, HirKind, translate::Translator};

pub(crate) const CODE_POINT_COUNT: usize = char::MAX as usize + 1;

/// Returns an upper bound on the code points that compiling `pattern` folds. It is 0 if `pattern` is invalid.
pub(crate) fn count_folded_code_points(pattern: &str) -> usize {
    let counter = FoldCounter {
        pattern,
        has_case_flag: false,
        folded_count: 0,
    };
    let ast = ast::parse::Parser::new().parse(pattern);
    ast.map_or(0, |ast| {
        let Ok(folded_count) = ast::visit(&ast, counter);
        folded_count
    })
}

/// Its `visit_` methods for classes return an upper bound on the size of the class.
/// The parser's limit on nesting bounds their recursion.
struct FoldCounter<'a> {
    pattern: &'a str,
    /// Whether an `i` flag precedes the current node, in any scope.
    has_case_flag: bool,
    folded_count: usize,
}

impl FoldCounter<'_> {
    fn count_code_points(&self, class: &Ast) -> usize {
        let hir = Translator::new().translate(self.pattern, class);
        match hir.as_ref().map(|hir| hir.kind()) {
            Ok(HirKind::Class(Class::Unicode(class))) => {
                class.iter().map(|range| range.len()).sum()
            }
            _ => 1,
        }
    }

    /// A class is folded before it is negated.
    fn record_fold(&mut self, class_size: usize, is_negated: bool) -> usize {
        let class_size = class_size.min(CODE_POINT_COUNT);
        self.folded_count += class_size;
        if is_negated {
            CODE_POINT_COUNT
        } else {
            class_size
        }
    }

    fn visit_unicode_class(&mut self, class: &ClassUnicode) -> usize {
        let mut positive_class = class.clone();
        positive_class.negated = false;
        if let ClassUnicodeKind::NamedValue { op, .. } = &mut positive_class.kind {
            *op = ast::ClassUnicodeOpKind::Equal;
        }
        let class_size = self.count_code_points(&Ast::class_unicode(positive_class));
        self.record_fold(class_size, class.is_negated())
    }

    fn visit_bracketed_class(&mut self, class: &ClassBracketed) -> usize {
        let class_size = self.visit_set(&class.kind);
        self.record_fold(class_size, class.negated)
    }

    fn visit_set(&mut self, set: &ClassSet) -> usize {
        match set {
            ClassSet::Item(item) => self.visit_item(item),
            ClassSet::BinaryOp(operation) => [&operation.lhs, &operation.rhs]
                .into_iter()
                .map(|operand| {
                    let class_size = self.visit_set(operand);
                    self.record_fold(class_size, false)
                })
                .sum(),
        }
    }

    fn visit_item(&mut self, item: &ClassSetItem) -> usize {
        match item {
            ClassSetItem::Empty(_) | ClassSetItem::Literal(_) => 1,
            ClassSetItem::Range(range) => range.end.c as usize - range.start.c as usize + 1,
            ClassSetItem::Ascii(class) => self.record_fold(128, class.negated),
            ClassSetItem::Perl(class) => self.count_code_points(&Ast::class_perl(class.clone())),
            ClassSetItem::Unicode(class) => self.visit_unicode_class(class),
            ClassSetItem::Bracketed(class) => self.visit_bracketed_class(class),
            ClassSetItem::Union(union) => {
                union.items.iter().map(|item| self.visit_item(item)).sum()
            }
        }
    }
}

impl ast::Visitor for FoldCounter<'_> {
    type Output = usize;
    type Err = Infallible;

    fn finish(self) -> Result<usize, Infallible> {
        Ok(self.folded_count)
    }

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Infallible> {
        let flags = match node {
            Ast::Flags(set_flags) => Some(&set_flags.flags),
            Ast::Group(group) => group.flags(),
            _ => None,
        };
        self.has_case_flag |=
            flags.is_some_and(|flags| flags.flag_state(Flag::CaseInsensitive) == Some(true));
        match node {
            Ast::ClassUnicode(class) if self.has_case_flag => _ = self.visit_unicode_class(class),
            Ast::ClassBracketed(class) if self.has_case_flag => {
                _ = self.visit_bracketed_class(class)
            }
            _ => {}
        }
        Ok(())
    }
}
