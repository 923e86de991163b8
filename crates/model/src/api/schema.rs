//! The JSON schemas of the model's scalar types, for the OpenAPI document.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use super::{BodyFormat, ChangeSelector};
use crate::{
    ChangeId, ContentHash, ErrorCode, FileId, FilePath, LockRequestId, ReadProof, StorageKey,
    VersionId,
};

macro_rules! define_string_schema {
    ($($type:ident => $pattern:literal,)*) => {$(
        impl JsonSchema for $type {
            fn schema_name() -> Cow<'static, str> {
                stringify!($type).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!({ "type": "string", "pattern": $pattern })
            }
        }
    )*};
}

define_string_schema! {
    VersionId => "^[0-9a-f]{32}$",
    FileId => "^[0-9a-f]{32}$",
    ChangeId => "^[0-9a-f]{32}$",
    LockRequestId => "^[0-9a-f]{32}$",
    ChangeSelector => "^([0-9]{1,11}|[0-9a-f]{12,32})$",
    ContentHash => "^[0-9a-f]{64}$",
    StorageKey => "^[0-9a-f]{16}$",
    ReadProof => "^[0-9a-f]{48}$",
    FilePath => "^[^/]+(/[^/]+)*$",
    ErrorCode => "^[a-z_]+$",
    BodyFormat => "^(raw|snapshot|delta:[0-9a-f]{64})$",
}
