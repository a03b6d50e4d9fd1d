//! How a node that lags learns the later epochs.

use crate::client_connection::decode_payload;
use crate::raw_stream::read_response_frame;
use crate::tls::open_unpinned_stream;
use crate::{CallError, Transport, encode_raw_request};
use certda_core::{
    List, MAX_METADATA_BYTES, Network, NetworkId, Request, Response, ValidatorIndex,
};
use tokio::io::AsyncWriteExt;

/// Asks `validator` for the amendments after the latest epoch of `network`, and returns the network
/// after one verified page, or `None` if it has none. Has no timeout.
pub async fn fetch_amendments(
    transport: &dyn Transport,
    validator: ValidatorIndex,
    network: &Network,
) -> Result<Option<Network>, CallError> {
    let create_error = |cause| CallError::InvalidResponse { cause };
    let request = Request::GetAmendments {
        after_epoch: network.epoch(),
    };
    let Response::Amendments(List(amendments)) = transport.call(validator, &request).await? else {
        return Err(create_error("the response is not Amendments".to_owned()));
    };
    let later =
        (network.apply_amendments(amendments)).map_err(|error| create_error(error.to_string()))?;
    Ok((later.epoch() > network.epoch()).then_some(later))
}

/// Sends `request` on a connection of its own that accepts any identity key, since an amendment that
/// the caller lacks may have changed it.
pub(crate) async fn call_unpinned(
    address: String,
    network_id: NetworkId,
    request: Request,
) -> Result<Response, CallError> {
    let create_error = |cause: &dyn std::fmt::Display| CallError::Unreachable {
        cause: format!("{address}: {cause}"),
    };
    let mut stream =
        (open_unpinned_stream(&address, network_id).await).map_err(|error| create_error(&error))?;
    let exchange = async {
        stream
            .write_all(&encode_raw_request(0, false, &request))
            .await?;
        stream.flush().await?;
        read_response_frame(&mut stream, MAX_METADATA_BYTES).await
    };
    let (_, payload) = exchange.await.map_err(|error| create_error(&error))?;
    decode_payload(payload)
}
