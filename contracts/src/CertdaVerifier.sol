// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { Certificate, ICertdaVerifier, SubjectKind } from "./ICertdaVerifier.sol";
import { Blake3 } from "./libraries/Blake3.sol";
import { Bls12381 } from "./libraries/Bls12381.sol";
import { CertificateFiles } from "./libraries/CertificateFiles.sol";
import { Committee, Committees } from "./libraries/Committees.sol";
import { RangeOpenings } from "./libraries/RangeOpenings.sol";

/// @notice The verifier of one network, for all of its apps. It has no owner. The deployer chooses
/// the keys, so compare `networkId`, `retentionMs` and `getVoteKeys` with the network file.
contract CertdaVerifier is ICertdaVerifier {
    using Committees for Committee;

    bytes32 public immutable networkId;
    uint256 public immutable validatorCount;
    /// @inheritdoc ICertdaVerifier
    uint64 public immutable retentionMs;

    mapping(uint64 epoch => Committee committee) private committees;

    error InvalidValidatorCount(uint256 validatorCount);

    /// @param keyTables The vote keys of epoch 0, as `Committees` describes them.
    constructor(
        bytes32 networkId_,
        uint256 validatorCount_,
        uint64 retentionMs_,
        address[] memory keyTables
    ) {
        require(
            validatorCount_ >= 4 && validatorCount_ <= 1024,
            InvalidValidatorCount(validatorCount_)
        );
        networkId = networkId_;
        validatorCount = validatorCount_;
        retentionMs = retentionMs_;
        committees[0] = Committees.createCommittee(validatorCount_, keyTables);
    }

    /// @inheritdoc ICertdaVerifier
    function verifyCertificate(
        bytes calldata file,
        bytes calldata signatureY
    ) external view returns (Certificate memory certificate) {
        Blake3.reserveScratch();
        uint8 fileKind = CertificateFiles.CERTIFICATE_KIND;
        require(verifyFile(certificate, file, fileKind, signatureY).length == 0, Malformed());
    }

    /// @inheritdoc ICertdaVerifier
    function verifyAncestors(
        bytes32 previousHeaderHash,
        bytes calldata headers
    ) external pure returns (uint64 sequence, bytes32 blobId) {
        Blake3.reserveScratch();
        Certificate memory header;
        header.previousHeaderHash = previousHeaderHash;
        do {
            headers = CertificateFiles.readPredecessor(headers, header);
        } while (headers.length > 0);
        return (header.sequence, header.blobId);
    }

    /// @inheritdoc ICertdaVerifier
    function verifyRangeProof(
        bytes calldata file,
        bytes calldata signatureY
    ) external view returns (Certificate memory certificate, uint256 offset, bytes calldata data) {
        Blake3.reserveScratch();
        uint8 fileKind = CertificateFiles.RANGE_PROOF_KIND;
        bytes calldata opening = verifyFile(certificate, file, fileKind, signatureY);
        require(certificate.kind != SubjectKind.InvalidEncoding, WrongSubject(certificate.kind));
        (offset, data) = RangeOpenings.verifyOpening(validatorCount, certificate.blobId, opening);
    }

    /// @inheritdoc ICertdaVerifier
    function verifyOpening(
        bytes32 blobId,
        bytes calldata opening
    ) external view returns (uint256 offset, bytes calldata data) {
        Blake3.reserveScratch();
        return RangeOpenings.verifyOpening(validatorCount, blobId, opening);
    }

    /// @notice Returns the keys in the form that `certda calldata committee` prints.
    function getVoteKeys(uint64 epoch) external view returns (bytes memory) {
        return getCommittee(epoch).readKeys(validatorCount);
    }

    /// Fills `certificate` from `file`, verifies it, and returns what follows it in `file`.
    function verifyFile(
        Certificate memory certificate,
        bytes calldata file,
        uint8 fileKind,
        bytes calldata signatureY
    ) private view returns (bytes calldata body) {
        (certificate.epoch, body) = CertificateFiles.openFile(file, networkId, fileKind);
        return body[verifyBody(certificate, body, signatureY):];
    }

    /// Returns the length of the certificate at the start of `body`.
    function verifyBody(
        Certificate memory certificate,
        bytes calldata body,
        bytes calldata signatureY
    ) private view returns (uint256 length) {
        bytes calldata signers;
        bytes calldata signature;
        (signers, signature, length) = CertificateFiles.readCertificate(body, certificate);
        verifyVotes(certificate, signers, signature, signatureY);
    }

    function verifyVotes(
        Certificate memory certificate,
        bytes calldata signers,
        bytes calldata signature,
        bytes calldata signatureY
    ) private view {
        bytes memory key = getCommittee(certificate.epoch).aggregateKeys(validatorCount, signers);
        bytes memory message = CertificateFiles.encodeVoteMessage(certificate, networkId);
        Bls12381.verifySignature(message, key, signature, signatureY);
    }

    /// The one rule for which epochs are accepted.
    function getCommittee(uint64 epoch) private view returns (Committee memory committee) {
        committee = committees[epoch];
        require(committee.record != address(0), UnknownEpoch(epoch));
    }
}
