//! Results on standard output, and output files.

use crate::input::is_standard_stream;
use anyhow::{Context, Result, ensure};
use certda_client::{
    APP_GRANT_FILE, APP_TOKEN_FILE, DELEGATION_FILE, LOG_FILES, is_key_file, write_file_atomically,
};
use rustix::fs::{Stat, fstat, stat};
use serde::Serialize;
use serde_json::Value;
use std::fs::File;
use std::io::{Write, stderr, stdout};
use std::path::{Path, PathBuf};

/// Prints `result` as one line of JSON, or as aligned text with the same field names.
pub fn print_result(is_json: bool, result: &impl Serialize) -> Result<()> {
    write_standard_output(format_result(is_json, result)?.as_bytes())
}

/// Like [`print_result`], but on standard error if `output_path` has taken standard output.
pub fn print_summary(
    is_json: bool,
    result: &impl Serialize,
    output_path: Option<&Path>,
) -> Result<()> {
    if output_path.is_some_and(is_standard_output) {
        Ok(stderr().write_all(format_result(is_json, result)?.as_bytes())?)
    } else {
        print_result(is_json, result)
    }
}

pub fn write_standard_output(bytes: &[u8]) -> Result<()> {
    let mut stream = stdout().lock();
    stream
        .write_all(bytes)
        .and_then(|()| stream.flush())
        .context("cannot write to standard output")
}

/// Whether `path` is `-`, or a link to standard output such as `/dev/stdout`. Replacing the target
/// of such a link would destroy a file that the shell opened for appending.
pub fn is_standard_output(path: &Path) -> bool {
    let get_identity = |status: Stat| (status.st_dev, status.st_ino);
    let is_same_file = || {
        let identity = stat(path).map(get_identity);
        identity.is_ok() && identity == fstat(stdout()).map(get_identity)
    };
    is_standard_stream(path) || (path.is_symlink() && is_same_file())
}

/// Writes to standard output, a pipe or device, or a regular file. A file appears whole or not at all.
pub fn write_output(path: &Path, bytes: &[u8]) -> Result<()> {
    if is_standard_output(path) {
        return write_standard_output(bytes);
    }
    let target = resolve_target(path)?;
    if is_descriptor(path) {
        return (File::options().append(true).open(path))
            .and_then(|mut file| file.write_all(bytes))
            .with_context(|| format!("cannot write {}", path.display()));
    }
    Ok(write_file_atomically(&target, bytes)?)
}

/// Whether `path` names a descriptor that the shell has opened, whose file must not be replaced.
fn is_descriptor(path: &Path) -> bool {
    ["/dev/fd", "/dev/stderr", "/proc/self/fd"]
        .iter()
        .any(|prefix| path.starts_with(prefix))
}

/// Fails if [`write_output`] cannot succeed, or would replace one of the command's `input_paths`,
/// so that the command stops before it has any effect.
pub fn check_output(path: &Path, input_paths: &[Option<&Path>]) -> Result<()> {
    if is_standard_output(path) {
        return Ok(());
    }
    let target = resolve_target(path)?;
    let is_target = |input: &&Path| {
        let input = if is_standard_stream(input) {
            Path::new("/dev/stdin")
        } else {
            input
        };
        resolve_path(input).is_ok_and(|input| input == target)
    };
    if target.is_file() || !target.exists() {
        ensure!(
            !input_paths.iter().flatten().any(is_target),
            "cannot write {}: it is also an input of this command",
            path.display()
        );
        tempfile::tempfile_in(target.parent().unwrap_or(&target))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// [`check_output`] for a command that opens a writer on `app_directory`. The write-ahead log of an
/// earlier release may hold the only copy of a pending block.
pub fn check_output_beside_app(path: &Path, app_directory: &Path) -> Result<()> {
    let mut names = LOG_FILES
        .into_iter()
        .chain([APP_GRANT_FILE, APP_TOKEN_FILE, DELEGATION_FILE]);
    names.try_for_each(|name| check_output(path, &[Some(&app_directory.join(name))]))
}

/// The absolute path to replace: the target of a symbolic link, not the link.
fn resolve_target(path: &Path) -> Result<PathBuf> {
    ensure!(
        !path.is_dir() && !path.as_os_str().as_encoded_bytes().ends_with(b"/"),
        "cannot write {}: it is a directory",
        path.display()
    );
    ensure!(
        !is_key_file(path),
        "cannot write {}: it is a secret key file, which is never overwritten",
        path.display()
    );
    Ok(resolve_path(path)?)
}

/// The canonical form of `path`, whose last component need not exist.
fn resolve_path(path: &Path) -> std::io::Result<PathBuf> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let directory = path.parent().and_then(|parent| parent.canonicalize().ok());
    let resolved = (directory.zip(path.file_name())).map(|(directory, name)| directory.join(name));
    Ok(resolved.unwrap_or(path))
}

fn format_result(is_json: bool, result: &impl Serialize) -> Result<String> {
    if is_json {
        return Ok(serde_json::to_string(result)? + "\n");
    }
    Ok(align_columns(&match serde_json::to_value(result)? {
        Value::Array(items) => build_table(&items),
        value => flatten_fields("", &value),
    }))
}

/// One row of dotted name and value for each non-null leaf.
fn flatten_fields(name: &str, value: &Value) -> Vec<Vec<String>> {
    match value {
        Value::Null => Vec::new(),
        Value::Object(fields) => fields
            .iter()
            .flat_map(|(key, field)| {
                flatten_fields(format!("{name}.{key}").trim_start_matches('.'), field)
            })
            .collect(),
        _ => vec![vec![name.to_owned(), format_cell(value)]],
    }
}

/// A header row with the first item's field names, and one row for each item.
fn build_table(items: &[Value]) -> Vec<Vec<String>> {
    let Some(Value::Object(first)) = items.first() else {
        return Vec::new();
    };
    let rows = items
        .iter()
        .map(|item| first.keys().map(|key| format_cell(&item[key])).collect());
    std::iter::once(first.keys().cloned().collect())
        .chain(rows)
        .collect()
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::String(text) => replace_control_characters(text),
        _ => value.to_string(),
    }
}

/// Keeps text that a peer chose from acting on the terminal.
pub fn replace_control_characters(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

fn align_columns(rows: &[Vec<String>]) -> String {
    let widths: Vec<usize> = (0..rows.first().map_or(0, Vec::len))
        .map(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0))
        .collect();
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths);
        let line: String = cells
            .map(|(cell, width)| format!("{cell}{}", " ".repeat(width + 2 - cell.len())))
            .collect();
        line.trim_end().to_owned() + "\n"
    };
    rows.iter().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn formats_an_object_as_dotted_fields() {
        let result = json!({"count": 3, "absent": null, "latency_ms": {"p50": 1.5}});
        let text = format_result(false, &result).unwrap();
        assert_eq!(text, "count           3\nlatency_ms.p50  1.5\n");
    }

    #[test]
    fn formats_a_list_as_a_table_without_control_characters() {
        let result = json!([{"index": 0, "problem": null}, {"index": 1, "problem": "a\nb"}]);
        let text = format_result(false, &result).unwrap();
        assert_eq!(text, "index  problem\n0      -\n1      a\u{fffd}b\n");
    }
}
