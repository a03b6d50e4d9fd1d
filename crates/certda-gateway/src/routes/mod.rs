//! The route table. The OpenAPI description is generated from the same handlers.

mod admission;
mod alt_da;
mod alt_da_commitment;
mod alt_da_path;
mod amendments;
mod app_list;
mod block_ranges;
mod events;
mod headers;
mod large_heads;
mod monitoring;
mod openapi;
mod query_names;
mod range_proof;
mod reads;
mod schemas;
mod state_confirmation;
mod unread_body;
mod writes;

pub use alt_da_commitment::parse_commitment;
pub use events::{EVENT_STREAM_TYPE, parse_event_cursor};
pub use openapi::generate_openapi;
pub use reads::confirm_expiry;

use crate::context::GatewayContext;
use crate::error::{ApiError, ErrorBody, Reason};
use crate::token_file::Token;
use axum::Router;
use axum::extract::{MatchedPath, Path, Query, Request, State};
use axum::http::Method;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum_extra::extract::WithRejection;
use std::sync::Arc;
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

type SharedContext = State<Arc<GatewayContext>>;
type ApiPath<T> = WithRejection<Path<T>, ApiError>;
type ApiQuery<T> = WithRejection<Query<T>, ApiError>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "certda gateway",
        description = "Posts and retrieves certified blobs and states. Hex takes either case and an optional 0x prefix."
    ),
    components(schemas(ErrorBody))
)]
struct ApiDescription;

fn create_api_router() -> OpenApiRouter<Arc<GatewayContext>> {
    OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(writes::put_blob))
        .routes(routes!(writes::put_block, reads::get_block))
        .routes(routes!(writes::put_state, reads::get_state))
        .routes(routes!(state_confirmation::get_state_confirmation))
        .routes(routes!(writes::synchronize_app))
        .routes(routes!(app_list::list_apps))
        .routes(routes!(amendments::list_amendments))
        .routes(routes!(reads::get_head))
        .routes(routes!(block_ranges::get_blocks))
        .routes(routes!(events::stream_events))
        .routes(routes!(reads::get_blob))
        .routes(routes!(reads::get_invalid_encoding_proof))
        .routes(routes!(range_proof::get_range_proof))
        .routes(routes!(alt_da::put_payload))
        .routes(routes!(alt_da::get_payload))
        .routes(routes!(monitoring::get_status))
        .routes(routes!(monitoring::get_health))
        .routes(routes!(monitoring::get_readiness))
        .routes(routes!(monitoring::get_metrics))
}

pub fn create_router(context: Arc<GatewayContext>) -> Router {
    let routes = Router::from(create_api_router())
        .merge(alt_da::create_alias_router())
        .merge(monitoring::create_asset_router())
        .fallback(async || {
            Reason::UnknownRoute.with_message("no such route; /openapi.json lists them")
        })
        .method_not_allowed_fallback(async |method: Method| {
            Reason::MethodNotAllowed.with_message(format!("this route does not take {method}"))
        })
        .layer(middleware::map_request(query_names::check_query_names))
        .layer(middleware::from_fn(headers::check_if_match))
        .layer(middleware::from_fn_with_state(
            context.clone(),
            admission::admit_request,
        ))
        .layer(middleware::from_fn_with_state(
            context.clone(),
            observe_request,
        ))
        .with_state(context);
    // A layer runs after its own router has matched the path, so these wrap `routes` from outside.
    Router::new()
        .fallback_service(routes)
        .layer(middleware::map_request(alt_da_path::normalize_alt_da_path))
        .layer(middleware::from_fn_with_state(
            Arc::new(large_heads::LargeHeadLimits::default()),
            large_heads::limit_large_heads,
        ))
        .layer(middleware::from_fn(
            alt_da_path::move_read_errors_to_headers,
        ))
        .layer(middleware::from_fn(headers::add_response_headers))
        .layer(middleware::from_fn(unread_body::close_after_unread_body))
}

async fn observe_request(State(context): SharedContext, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>();
    let route = route.map_or("unknown", MatchedPath::as_str).to_owned();
    let is_read = request.method().is_safe();
    let _token = (!is_read).then(|| context.write_requests.token());
    let has_gateway_access = !is_read
        && (context
            .access
            .authorize_write(&Token::Disabled, request.headers()))
        .is_ok();
    let mut observation = context.metrics.observe_request(route, is_read);
    let response = next.run(request).await;
    match response.extensions().get() {
        Some(Reason::Unauthorized | Reason::ForbiddenOrigin) => observation.mark_unauthorized(),
        Some(Reason::AppNotHeld) if !has_gateway_access => observation.mark_unauthorized(),
        _ => {}
    }
    observation.record_status(response.status().as_u16());
    response
}
