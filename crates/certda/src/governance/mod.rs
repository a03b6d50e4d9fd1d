//! The operators' side of an amendment, shared by `certda network` and `certda localnet`.

mod changes;
mod files;
mod operator;
mod survey;

pub use changes::{describe_changes, print_review};
pub use files::{
    NewAdminFile, NewValidatorFile, format_draft_file, read_draft_file, read_toml_file,
};
pub use operator::Operator;
pub use survey::Survey;
