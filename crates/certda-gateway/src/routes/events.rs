//! Streaming new states as server-sent events.

use super::schemas::describe_state_certificate;
use super::{ApiQuery, SharedContext};
use crate::context::GatewayContext;
use crate::error::{ApiError, ErrorBody, Reason};
use crate::fair_share::RequestOrigin;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use axum_extra::extract::WithRejection;
use certda_client::{Checkpoint, Reader, StateEvent};
use certda_core::{AppId, Timestamp};
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, StreamExt};
use serde_json::json;
use std::fmt::Display;
use std::io::{self, Write};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

pub const EVENT_STREAM_TYPE: &str = "text/event-stream";
const EVENTS_PATH: &str = "/v1/events";
/// Their URL, and an event id with a sequence for each, fit the 8 KiB lines of a default nginx.
const MAX_APP_COUNT: usize = 100;
/// A third of the time after which a default nginx closes a silent response.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
const RECONNECTION_DELAY: Duration = Duration::from_secs(1);
const OVERLOAD_RECONNECTION_DELAY: Duration = Duration::from_secs(5);
/// After this the response begins with a provisional id, before a proxy's or a client's timeout ends it.
const MAX_START_DELAY: Duration = Duration::from_secs(5);
const TIME_PREFIX: char = 's';

/// What an event id states: where a new stream continues.
#[derive(Debug, PartialEq, Eq)]
pub enum Cursor<Position = AppStart, Start = Checkpoint> {
    /// In the order of the query.
    Apps(Vec<(AppId, Position)>),
    AllApps(Start),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppStart {
    Sequence(u64),
    /// Until a quorum has told the app's first sequence from this time on. Its text has `TIME_PREFIX`.
    Time(Timestamp),
}

/// `None` stands for the present.
type RequestedCursor = Cursor<Option<AppStart>, Option<Checkpoint>>;

enum StreamUpdate {
    Events(Vec<StateEvent>),
    /// The result of the search for an [`AppStart::Time`].
    FirstSequence(AppId, u64),
}

fn parse_value<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T, ApiError> {
    (text.parse()).map_err(|error| Reason::InvalidRequest.with_message(format!("{name}: {error}")))
}

pub fn parse_event_cursor(
    parameters: &[(String, String)],
    last_event_id: Option<&str>,
) -> Result<RequestedCursor, ApiError> {
    let refuse = |message: String| Err(Reason::InvalidRequest.with_message(message));
    let (mut apps, mut since_ms) = (Vec::<(AppId, _)>::new(), None);
    for (name, value) in parameters {
        match name.as_str() {
            "since" => since_ms = Some(parse_value("since, in Unix milliseconds", value)?),
            "app_id" if apps.len() == MAX_APP_COUNT => {
                return refuse(format!(
                    "the query has more than {MAX_APP_COUNT} app_id parameters; omit them to follow all apps"
                ));
            }
            "app_id" => {
                let (app_id, sequence) = value.split_once(':').unzip();
                let app_id = parse_value("app_id", app_id.unwrap_or(value))?;
                if apps.iter().any(|(other, _)| *other == app_id) {
                    return refuse(format!("app_id {app_id} is repeated"));
                }
                let sequence = sequence.map(|text| parse_value("the sequence of app_id", text));
                apps.push((app_id, sequence.transpose()?.map(AppStart::Sequence)));
            }
            // A misspelled app_id would otherwise select all apps.
            _ => {
                return refuse(format!(
                    "/v1/events has no query parameter `{name}`; it takes app_id=ID, app_id=ID:SEQUENCE and since"
                ));
            }
        }
    }
    if since_ms.is_some() && !apps.is_empty() {
        return refuse("since applies only without app_id; use app_id=ID:SEQUENCE".to_owned());
    }
    let mut checkpoint = since_ms.map(|since_ms| Checkpoint::from(Timestamp(since_ms)));
    if let Some(id) = last_event_id.filter(|id| !id.is_empty()) {
        match id.strip_prefix('t') {
            Some(_) if apps.is_empty() => checkpoint = Some(parse_value("Last-Event-ID", id)?),
            None if id.split('.').count() == apps.len() => {
                for ((_, start), text) in apps.iter_mut().zip(id.split('.')) {
                    *start = Some(match text.strip_prefix(TIME_PREFIX) {
                        Some(text) => {
                            AppStart::Time(Timestamp(parse_value("Last-Event-ID", text)?))
                        }
                        None => AppStart::Sequence(parse_value("Last-Event-ID", text)?),
                    });
                }
            }
            _ => return refuse("Last-Event-ID belongs to a stream of other apps".to_owned()),
        }
    }
    Ok(match apps.is_empty() {
        true => Cursor::AllApps(checkpoint),
        false => Cursor::Apps(apps),
    })
}

impl Cursor {
    fn write_id(&self, output: &mut Vec<u8>) -> io::Result<()> {
        match self {
            Self::AllApps(checkpoint) => write!(output, "id: {checkpoint}")?,
            Self::Apps(apps) => {
                for (index, (_, start)) in apps.iter().enumerate() {
                    let prefix = if index == 0 { "id: " } else { "." };
                    match start {
                        AppStart::Sequence(sequence) => write!(output, "{prefix}{sequence}")?,
                        AppStart::Time(since) => {
                            write!(output, "{prefix}{TIME_PREFIX}{}", since.0)?
                        }
                    }
                }
            }
        }
        output.write_all(b"\n\n")
    }

    fn format_id(&self) -> io::Result<Vec<u8>> {
        let mut output = Vec::new();
        self.write_id(&mut output).map(|()| output)
    }

    fn advance_app(&mut self, app_id: AppId, next_sequence: u64) {
        if let Self::Apps(apps) = self
            && let Some((_, start)) = apps.iter_mut().find(|(other, _)| *other == app_id)
        {
            *start = AppStart::Sequence(next_sequence);
        }
    }

    /// Appends one message, which ends with the id that follows `event`. An id with exceptions can
    /// be larger than ten states, so it is written only when it changes.
    fn write_event(
        &mut self,
        context: &GatewayContext,
        event: &StateEvent,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        match *event {
            StateEvent::State(ref certificate) => {
                let Json(state) = describe_state_certificate(context, certificate)
                    .map_err(|error| io::Error::other(error.message))?;
                output.write_all(b"data: ")?;
                serde_json::to_writer(&mut *output, &state)?;
                output.write_all(b"\n")?;
                self.advance_app(
                    certificate.subject.app_id(),
                    state.sequence.saturating_add(1),
                );
            }
            StateEvent::Expired {
                app_id,
                first_sequence,
                last_sequence,
            } => {
                let range = json!({
                    "app_id": app_id,
                    "first_sequence": first_sequence,
                    "last_sequence": last_sequence,
                });
                writeln!(output, "event: expired\ndata: {range}")?;
                self.advance_app(app_id, last_sequence.saturating_add(1));
            }
            StateEvent::Checkpoint(ref checkpoint) => {
                *self = Self::AllApps(checkpoint.clone());
                return self.write_id(output);
            }
        }
        match self {
            Self::AllApps(checkpoint) if checkpoint.has_exceptions() => output.write_all(b"\n"),
            _ => self.write_id(output),
        }
    }
}

type Updates = BoxStream<'static, StreamUpdate>;

/// An app that withholds a state, or that validators have suspended, can delay its own start for ever.
fn follow_app(reader: Reader, app_id: AppId, start: AppStart) -> Updates {
    let since = match start {
        AppStart::Sequence(sequence) => {
            let events = reader.follow_states([(app_id, sequence)]);
            return events.map(StreamUpdate::Events).boxed();
        }
        AppStart::Time(since) => since,
    };
    let find_start = async move {
        let watch = reader.watch_app(app_id);
        loop {
            if let Ok(end_sequence) = watch.get_end_sequence().await
                && let Ok(sequence) = watch.find_first_sequence(since, end_sequence).await
            {
                let updates = follow_app(reader, app_id, AppStart::Sequence(sequence));
                return stream::iter([StreamUpdate::FirstSequence(app_id, sequence)])
                    .chain(updates);
            }
            sleep(RECONNECTION_DELAY).await;
        }
    };
    stream::once(find_start).flatten().boxed()
}

/// `opened_at` is when the response began, if that was before this call. The client then expects
/// every state from that instant on.
async fn start_events(
    context: &GatewayContext,
    cursor: &RequestedCursor,
    opened_at: Option<Instant>,
) -> Result<(Cursor, Updates), ApiError> {
    let reader = &context.reader;
    let find_start_time = async || {
        let read_time = async |reader: Reader| reader.get_validator_time().await;
        let now = context.run_lookup(read_time).await?;
        let elapsed = opened_at.map_or(Duration::ZERO, |instant| instant.elapsed());
        // An app dates its next state by its own clock.
        Ok::<_, ApiError>(now - (elapsed + reader.get_max_backdating()))
    };
    match cursor {
        Cursor::AllApps(checkpoint) => {
            let checkpoint = match checkpoint {
                Some(checkpoint) => checkpoint.clone(),
                None => find_start_time().await?.into(),
            };
            let events = reader.follow_all_states(checkpoint.clone());
            let updates = events.map(StreamUpdate::Events).boxed();
            Ok((Cursor::AllApps(checkpoint), updates))
        }
        Cursor::Apps(apps) => {
            let since = match opened_at {
                Some(_) => Some(find_start_time().await?),
                None => None,
            };
            let watches = Vec::from_iter(apps.iter().map(|(app_id, _)| reader.watch_app(*app_id)));
            let starts = apps.iter().zip(&watches);
            let starts = starts.map(|(&(app_id, start), watch)| async move {
                let start = match start.or(since.map(AppStart::Time)) {
                    Some(start) => start,
                    None => AppStart::Sequence(watch.get_end_sequence().await?),
                };
                Ok::<_, ApiError>((app_id, start))
            });
            let starts = try_join_all(starts).await?;
            let follow = |&(app_id, start)| follow_app(reader.clone(), app_id, start);
            let updates = stream::select_all(starts.iter().map(follow)).boxed();
            Ok((Cursor::Apps(starts), updates))
        }
    }
}

/// The first id, and then the messages of each update.
fn format_events(
    context: Arc<GatewayContext>,
    (mut cursor, updates): (Cursor, Updates),
) -> BoxStream<'static, io::Result<Vec<u8>>> {
    let opening = cursor.format_id();
    let messages = updates.map(move |update| {
        let mut output = Vec::new();
        match update {
            StreamUpdate::Events(events) => {
                output.reserve(1024 * events.len());
                for event in &events {
                    cursor.write_event(&context, event, &mut output)?;
                }
            }
            StreamUpdate::FirstSequence(app_id, sequence) => {
                cursor.advance_app(app_id, sequence);
                cursor.write_id(&mut output)?;
            }
        }
        Ok(output)
    });
    stream::iter([opening]).chain(messages).boxed()
}

/// [`format_events`] for a response that begins before a quorum has told where to start.
fn format_delayed_events(
    context: Arc<GatewayContext>,
    cursor: RequestedCursor,
) -> BoxStream<'static, io::Result<Vec<u8>>> {
    let opened_at = Instant::now();
    // Only a client that reconnects before the next id depends on this gateway's clock.
    let since = context.client.environment.now() - context.reader.get_max_backdating();
    let opening = match &cursor {
        Cursor::AllApps(checkpoint) => Cursor::AllApps(checkpoint.clone().unwrap_or(since.into())),
        Cursor::Apps(apps) => {
            Cursor::Apps(Vec::from_iter((apps.iter()).map(|&(app_id, start)| {
                (app_id, start.unwrap_or(AppStart::Time(since)))
            })))
        }
    };
    // In a task, because lookups hold shared permits, and a slow client stops the polling of its body.
    let start = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            if let Ok(start) = start_events(&context, &cursor, Some(opened_at)).await {
                return format_events(context, start);
            }
            sleep(RECONNECTION_DELAY).await;
        }
    }));
    let messages = stream::once(start).flat_map(|result| stream::iter(result).flatten());
    stream::iter([opening.format_id()]).chain(messages).boxed()
}

fn create_event_response(body: Body) -> Response {
    let headers = [
        (header::CONTENT_TYPE.as_str(), EVENT_STREAM_TYPE),
        ("x-accel-buffering", "no"),
    ];
    (headers, body).into_response()
}

fn format_retry_field(delay: Duration) -> String {
    format!("retry: {}\n", delay.as_millis())
}

/// Streams new states as server-sent events
///
/// Each message with data and without an event type has a `StateCertificate`. An app's states are
/// consecutive, except that an event `expired`, with `app_id`, `first_sequence` and `last_sequence`,
/// replaces those past their retention.
#[utoipa::path(
    get, path = EVENTS_PATH, tag = "reads",
    params(
        ("app_id" = Option<Vec<String>>, Query, max_items = 100,
            description = "`ID` follows an app from its next state, and `ID:SEQUENCE` from that sequence. Without any, the stream has all apps."),
        ("since" = Option<u64>, Query,
            description = "Only without `app_id`: starts with the states dated at or after this Unix time in milliseconds. The default is the earliest date that a new state can have: 40 s ago with the default parameters."),
        ("Last-Event-ID" = Option<String>, Header,
            description = "Continues a stream of the same URL without a gap, on any gateway. A stream of all apps repeats about a minute of states.")
    ),
    responses(
        (status = 200, body = String, content_type = "text/event-stream", description = "The stream. An outage delays it, also at its start."),
        (status = "default", body = ErrorBody, description = "Refused: see `reason`.")
    )
)]
pub async fn stream_events(
    State(context): SharedContext,
    Extension(origin): Extension<RequestOrigin>,
    WithRejection(Query(parameters), _): ApiQuery<Vec<(String, String)>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let last_event_id =
        (headers.get("last-event-id")).map(|id| String::from_utf8_lossy(id.as_bytes()));
    let cursor = parse_event_cursor(&parameters, last_event_id.as_deref())?;
    let app_count = match &cursor {
        Cursor::Apps(apps) => apps.len(),
        Cursor::AllApps(_) => 1,
    };
    let permit = match context.connection_shares.admit_follower(&origin, app_count) {
        Ok(permit) => permit,
        Err(error) => return Ok(refuse_read(&uri, &headers, error)),
    };
    let start_timeout = MAX_START_DELAY.min(context.client.timeout);
    let messages = match timeout(start_timeout, start_events(&context, &cursor, None)).await {
        Ok(Ok(start)) => format_events(context.clone(), start),
        _ => format_delayed_events(context.clone(), cursor),
    };
    let messages = stream::unfold((messages, permit), |(mut messages, permit)| async {
        let message = timeout(KEEPALIVE_INTERVAL, messages.next()).await;
        let message = message.unwrap_or_else(|_| Some(Ok(b":\n\n".to_vec())))?;
        Some((message, (messages, permit)))
    });
    // A child has its own lock, which each poll takes.
    let shutdown = context.shutdown.child_token().cancelled_owned();
    let retry = format_retry_field(RECONNECTION_DELAY).into_bytes();
    let body = stream::iter([Ok(retry)]).chain(messages.take_until(shutdown));
    Ok(create_event_response(Body::from_stream(body)))
}

/// The response to a read of `uri` for which a limit on connections leaves no room.
pub(super) fn refuse_read(uri: &Uri, headers: &HeaderMap, error: ApiError) -> Response {
    let close = [(header::CONNECTION, "close")];
    // An `EventSource` sends this header, and never reconnects after a status other than 200.
    if uri.path() != EVENTS_PATH
        || (headers.get(header::ACCEPT)).is_none_or(|own| own != EVENT_STREAM_TYPE)
    {
        return (close, error).into_response();
    }
    let retry = format_retry_field(OVERLOAD_RECONNECTION_DELAY);
    let body = format!(": {}\n{retry}\n", error.message);
    (close, create_event_response(body.into())).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_query(query: &str, last_event_id: Option<&str>) -> Option<RequestedCursor> {
        let query = (query.replace('A', &"0a".repeat(32))).replace('B', &"0b".repeat(32));
        let Query(parameters) =
            Query::<Vec<_>>::try_from_uri(&format!("/?{query}").parse().unwrap()).unwrap();
        parse_event_cursor(&parameters, last_event_id).ok()
    }

    #[test]
    fn an_event_id_replaces_the_start_of_the_same_query_only() {
        let create_apps = |first: Option<u64>, second: Option<u64>| {
            Some(Cursor::Apps(vec![
                (AppId([10; 32]), first.map(AppStart::Sequence)),
                (AppId([11; 32]), second.map(AppStart::Sequence)),
            ]))
        };
        let create_all = |since_ms: Option<u64>| {
            Some(Cursor::AllApps(
                since_ms.map(|since_ms| Timestamp(since_ms).into()),
            ))
        };
        for (query, last_event_id, expected) in [
            ("app_id=A&app_id=0xB:7", None, create_apps(None, Some(7))),
            ("app_id=A&app_id=B:7", Some(""), create_apps(None, Some(7))),
            (
                "app_id=A&app_id=B:7",
                Some("3.9"),
                create_apps(Some(3), Some(9)),
            ),
            (
                "app_id=A",
                Some("s8"),
                Some(Cursor::Apps(vec![(
                    AppId([10; 32]),
                    Some(AppStart::Time(Timestamp(8))),
                )])),
            ),
            ("app_id=A", Some("s"), None),
            ("", None, create_all(None)),
            ("since=5", None, create_all(Some(5))),
            ("since=5", Some("t8"), create_all(Some(8))),
            ("app_id=A", Some("3.9"), None),
            ("app_id=A", Some("t8"), None),
            ("app_id=A", Some("-1"), None),
            ("", Some("3"), None),
            ("app_id=A&app_id=A", None, None),
            ("app_id=A&since=5", None, None),
            ("app_id=A:", None, None),
            ("appid=A", None, None),
        ] {
            assert_eq!(
                parse_query(query, last_event_id),
                expected,
                "{query} {last_event_id:?}"
            );
        }
    }
}
