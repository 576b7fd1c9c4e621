//! Authorizes an HTTP request for SQL, and reads its body.

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::response::{ErrorResponse, IntoResponse, Response};
use pagefill_cluster::{Grant, IdempotencyKey};
use pagefill_format::TenantName;
use pagefill_hrana::CLIENT_HEADER;
use pagefill_hrana::keys::ATTEMPT_HEADER;
use pagefill_sql::ClientProfile;
use serde::de::DeserializeOwned;

use super::keys::{convert_deadline, parse_key, parse_limits};
use super::refused_drivers::{check_python_request, identify_driver};
use super::scheduling::{may_refuse_unparsed, parse_deadline};
use crate::buffer_budget::Reservation;
use crate::listener::ConnectionUsage;
use crate::request_body::{discard_chunks, read_body};
use crate::sql::json::parse_json;
use crate::sql::tenant::Tenant;
use crate::sql::{BodyBudget, MAX_REQUEST_BYTES};
use crate::{ApiError, AppState, get_bearer_token};

/// A request of a supported client, whose token was checked before and after its body was read.
pub(super) struct Authorized<T> {
    pub tenant: TenantName,
    pub grant: Grant,
    pub key: Option<IdempotencyKey>,
    pub body: T,
    pub _reservations: Vec<Reservation>,
}

impl<T: DeserializeOwned + Send + 'static> FromRequest<AppState> for Authorized<T> {
    type Rejection = Response;

    async fn from_request(request: Request, state: &AppState) -> Result<Self, Response> {
        let (mut parts, body) = request.into_parts();
        let tenant = Tenant::from_request_parts(&mut parts, state).await;
        let Tenant(tenant) = tenant.map_err(IntoResponse::into_response)?;
        let result = Self::read_request(state, tenant, Request::from_parts(parts, body)).await;
        result.map_err(|error| Err::<(), _>(error).into_response())
    }
}

impl<T: DeserializeOwned + Send + 'static> Authorized<T> {
    pub async fn read_request(
        state: &AppState,
        tenant: TenantName,
        request: Request,
    ) -> Result<Self, ErrorResponse> {
        let (parts, body) = request.into_parts();
        let authorize =
            || (state.authenticator).authorize_tenant(get_bearer_token(&parts.headers), &tenant);
        let body = check_python_request(&parts, body, || authorize().is_ok()).await?;
        let grant @ Grant { access, .. } = match authorize() {
            Ok(grant) => grant,
            Err(error) => {
                discard_chunks(&mut body.into_data_stream(), MAX_REQUEST_BYTES).await;
                return Err(error.into());
            }
        };
        if let Some(connection) = ConnectionUsage::find_current() {
            connection.set_tenant(&tenant);
        }
        let deadline = parse_deadline(&parts.headers);
        let token = get_bearer_token(&parts.headers);
        let mut budget = BodyBudget::new(&state.backend, &tenant, token, grant, &deadline);
        let json = read_body(body, MAX_REQUEST_BYTES, Some(&mut budget));
        // A response that precedes the body's end can reset the connection, which a driver may hide.
        let json = json.await?;
        let reservations = budget.reservations;
        if let Some(driver) = identify_driver(&parts, &json) {
            state.refusal_log.record_refusal(&tenant, driver);
            return Err(driver.create_response(&parts, &json).into());
        }
        let limits = parse_limits(&parts.headers)?;
        let key = parse_key(parts.uri.path(), &parts.headers, &json, access, limits)?;
        // A proxy would take the key for an application's, which no copy on another path can find.
        if state.backend.get_local().is_none() && parts.headers.contains_key(ATTEMPT_HEADER) {
            let message =
                "through a proxy, a request with Pagefill-Attempt must go to v3/keyed/pipeline";
            return Err(ApiError::invalid_request(message).into());
        }
        // The owner tests the deadline of a key, as it must answer a late copy that has committed.
        let store_deadline = convert_deadline(state, limits.deadline_ms.filter(|_| key.is_none()))?;
        // An earlier copy of a request with a key may have been applied.
        if key.is_none()
            && may_refuse_unparsed(&json)
            && let Some(backend) = state.backend.get_local()
            && let Some(refusal) = backend.refuse_early(&tenant)
        {
            return Err(ApiError::from(refusal.await).into());
        }
        let body = parse_json(json).await?;
        let profile = match parts.headers.contains_key(CLIENT_HEADER) {
            true => ClientProfile::Native,
            false => ClientProfile::Hrana,
        };
        let grant = Grant {
            profile,
            deadline: deadline?.into_iter().chain(store_deadline).min(),
            ..authorize()?
        };
        Ok(Self {
            tenant,
            grant,
            key,
            body,
            _reservations: reservations,
        })
    }
}
