//! The ids of operations that take several changes, such as a branch or a large save.

use serde::{Deserialize, Serialize};

/// The attribute of a change's first version that names its operation. It counts only if the change
/// is marked as incomplete, so a later version may inherit it without effect.
pub const OPERATION_PART_ATTRIBUTE: &str = "operation_part";
/// The attribute of a change's first version with the space-separated operations that it completes.
pub const OPERATION_END_ATTRIBUTE: &str = "operation_end";

pub fn is_operation_attribute(name: &str) -> bool {
    [OPERATION_PART_ATTRIBUTE, OPERATION_END_ATTRIBUTE].contains(&name)
}

/// The role of a change in operations with ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationMark {
    Part(String),
    End(Vec<String>),
}
